"""The scheduler of CI's stages."""

import os
import re
import subprocess
from pathlib import Path

import pytest

import run_stages
from run_stages import Scheduler, select_stages
from stages import STAGES, Stage

CPUS = sorted(os.sched_getaffinity(0))[:2]


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def make_wait_command(condition):
    return f"for _ in $(seq 600); do {condition} && break; sleep 0.1; done; {condition}"


def test_make_test_and_lint_run_every_stage():
    commands = subprocess.check_output(["make", "--dry-run", "test", "lint"], text=True,
                                       cwd=Path(__file__).resolve().parents[2])
    names = re.search(r"run_stages\.py (.*)", commands)[1].split()
    assert select_stages(STAGES, names) == list(STAGES)


def test_dependencies_precede_their_stage():
    for index, stage in enumerate(STAGES):
        assert set(stage.dependencies) <= {earlier.name for earlier in STAGES[:index]}


@pytest.mark.parametrize("min_cpus_for_overlap", [len(CPUS) + 1, 2])
def test_failure_fails_the_run_and_stops_only_dependent_stages(tmp_path, capsys, monkeypatch,
                                                               min_cpus_for_overlap):
    monkeypatch.setattr(run_stages, "MIN_CPUS_FOR_OVERLAP", min_cpus_for_overlap)
    stages = [Stage("broken", "echo first line; seq 5; exit 3"),
              Stage("dependent", "touch dependent", ("broken",)),
              Stage("killed", "kill -KILL $$"),
              Stage("independent", "touch independent", reserved_share=0.5)]
    assert not Scheduler(stages, CPUS, tmp_path / "logs").run_stages()
    assert Path("independent").exists() and not Path("dependent").exists()
    output = capsys.readouterr().out
    assert "first line" in output
    assert re.findall(r"^(\w+) .*(FAILED|passed|not run)", output, re.MULTILINE) == [
        ("broken", "FAILED"), ("killed", "FAILED"), ("independent", "passed"),
        ("dependent", "not run")]


@pytest.mark.skipif(len(CPUS) < 2, reason="needs two CPUs")
def test_timed_stage_takes_its_cpus_from_running_stages_and_returns_them(tmp_path, monkeypatch):
    monkeypatch.setattr(run_stages, "MIN_CPUS_FOR_OVERLAP", 2)

    def has_cpus(*cpus):
        return f"[[ $(taskset --pid $$) == *': {sum(1 << cpu for cpu in cpus):x}' ]]"

    build_steps = [has_cpus(*CPUS), "touch started", make_wait_command(has_cpus(CPUS[1])),
                   "touch confined", make_wait_command(has_cpus(*CPUS))]
    stages = [Stage("build", "; ".join(f"{step} || exit" for step in build_steps)),
              Stage("set-up", make_wait_command("[[ -e started ]]")),
              Stage("timed", f"{make_wait_command('[[ -e confined ]]')} && {has_cpus(CPUS[0])}",
                    ("set-up",), reserved_share=0.5)]
    assert Scheduler(stages, CPUS, tmp_path / "logs").run_stages()


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="needs four CPUs")
def test_timed_stages_overlap_on_separate_cpus(tmp_path, monkeypatch):
    monkeypatch.setattr(run_stages, "MIN_CPUS_FOR_OVERLAP", 4)
    cpus = sorted(os.sched_getaffinity(0))[:4]
    stages = [Stage(name, f"taskset --cpu-list --pid $$ >{name}; "
                    + make_wait_command(f"[[ -e {other_name} ]]"), reserved_share=0.25)
              for name, other_name in [("first", "second"), ("second", "first")]]
    assert Scheduler(stages, cpus, tmp_path / "logs").run_stages()
    assert [int(Path(stage.name).read_text().split()[-1]) for stage in stages] == cpus[:2]


def test_stage_fails_at_its_timeout(tmp_path, capsys):
    stages = [Stage("hung", "sleep 1000; touch finished", timeout_minutes=0.001)]
    assert not Scheduler(stages, CPUS, tmp_path / "logs").run_stages()
    assert "Killed after its timeout" in capsys.readouterr().out
    assert not Path("finished").exists()
