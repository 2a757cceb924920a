"""An import stores the rows that it has read, and its summary says what became of them."""

import signal
import subprocess
from contextlib import contextmanager

import pytest

from harness import wait_until
from record_files import format_json_lines, make_records, scan_records

EVENT_OPTIONS = ["--format", "csv", "--route-column", "route", "--time-column", "time",
                 "--value-column", "event"]


@contextmanager
def start_import(cluster, *options):
    def reset_signals():
        for number in signal.SIGINT, signal.SIGHUP:
            signal.signal(number, signal.SIG_DFL)

    with subprocess.Popen(cluster.make_client_command(["import", "-", *options]), text=True,
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                          preexec_fn=reset_signals) as process:
        try:
            yield process
        finally:
            process.kill()


def write_text(process, text):
    process.stdin.write(text)
    process.stdin.flush()


def wait_for_records(cluster, prefix, records):
    wait_until(lambda: scan_records(cluster, "--prefix", prefix) == records, "the piped records")


def test_rows_of_an_open_pipe_are_stored(shared_cluster):
    records = make_records("open/", 5001)
    with start_import(shared_cluster) as process:
        for start, end in (0, 1), (1, 5000), (5000, 5001):
            write_text(process, format_json_lines(records[start:end]))
            wait_for_records(shared_cluster, "open/", records[:end])
        process.stdin.close()
        assert process.wait(60) == 0


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
def test_signal_stores_the_complete_rows_and_says_so(shared_cluster, number):
    prefix = f"{number.name}/"
    records = make_records(prefix, 5000)
    rows = [f"{record['key']},{record['value']}\n" for record in records]
    with start_import(shared_cluster, "--format", "csv") as process:
        # The write returns only once the import reads, since it exceeds the pipe's capacity.
        write_text(process, "key,value\n" + "".join(rows) + f"{prefix}cut,12")
        process.send_signal(number)
        assert process.wait(60) == -number
        output = process.stderr.read()
    assert "Stopped after 5000 records" in output and "interrupted after line 5001" in output
    assert scan_records(shared_cluster, "--prefix", prefix) == records


def test_signal_that_also_ends_the_writer_stores_no_cut_row(shared_cluster):
    for index in range(20):
        prefix = f"pipeline{index}/"
        with start_import(shared_cluster, "--format", "csv") as process:
            write_text(process, f"key,value\n{prefix}a,12500\n{prefix}b,125")
            records = [{"key": f"{prefix}a", "value": "12500"}]
            wait_for_records(shared_cluster, prefix, records)
            process.send_signal(signal.SIGINT)
            process.stdin.close()
            assert process.wait(60) == -signal.SIGINT
        assert scan_records(shared_cluster, "--prefix", prefix) == records


def test_signal_that_also_ends_the_reader_of_the_messages_stores_the_rows(shared_cluster):
    records = make_records("tee/", 5000)
    with start_import(shared_cluster) as process:
        write_text(process, format_json_lines(records))
        process.stderr.close()
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == -signal.SIGINT
    assert scan_records(shared_cluster, "--prefix", "tee/") == records


def test_evening_time_is_not_stored_as_a_year(shared_cluster):
    result = shared_cluster.run_command(
        "import", "-", *EVENT_OPTIONS, "--time-zone", "UTC", check=False,
        input_text="route,time,event\nevening,8 Jan 2130,loaded\n")
    assert result.returncode == 2 and "has no year" in result.stderr
    assert scan_records(shared_cluster, "--route", "evening") == []


def test_second_signal_ends_an_import_that_cannot_store(cluster):
    records = make_records("stalled/", 2)
    with start_import(cluster) as process:
        write_text(process, format_json_lines(records[:1]))
        wait_for_records(cluster, "stalled/", records[:1])
        for node in cluster.nodes:
            node.kill()
        write_text(process, format_json_lines(records[1:]))
        wait_until(lambda: process.terminate() or process.poll() is not None, "the import's end")
        assert process.returncode == -signal.SIGTERM
        assert "may not be stored" in process.stderr.read()


def test_rows_that_differ_in_an_unstored_column_are_not_merged(shared_cluster):
    rows = "".join(f"distinct,2027-01-08T06:30Z,P{index},loaded\n" for index in range(100))
    for _ in range(2):
        result = shared_cluster.run_command("import", "-", *EVENT_OPTIONS,
                                            input_text="route,time,parcel,event\n" + rows)
        assert result.stdout == "Imported 100 records\n"
        assert len(scan_records(shared_cluster, "--route", "distinct")) == 100


@pytest.mark.parametrize("options", [[], ["--overwrite"], ["--id-column", "parcel"]])
def test_summary_counts_a_repeated_key_once(shared_cluster, options):
    route = f"repeated{len(options)}"
    rows = "".join(f"{route},2027-01-08T06:30Z,P{index % 3000},loaded\n" for index in range(10_000))
    result = shared_cluster.run_command("import", "-", *EVENT_OPTIONS, *options,
                                        input_text="route,time,parcel,event\n" + rows)
    assert result.stdout == "Imported 3000 records, merged 7000 rows that repeat a key\n"
    assert len(scan_records(shared_cluster, "--route", route)) == 3000


def test_summary_names_a_last_row_without_a_line_end(shared_cluster, tmp_path):
    path = tmp_path / "cut.csv"
    path.write_text("key,value\ncut/a,12500\ncut/b,125")
    assert shared_cluster.run_command("import", path).stdout.startswith(
        "Imported 2 records\nThe last row, on line 3, has no line end")
    assert "on line 3" in shared_cluster.run_command("import", path, "--dry-run").stderr
