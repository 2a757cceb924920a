"""A scenario in which the retention period changes while clients write old keys."""

import time

from audit.checker import Interval
from audit.expiry import RetentionSetting
from audit.history import AGED_ROUTE, DAY_SECONDS, format_route_key, format_time
from audit.injector import Injector
from harness import faults, wait_until

# Each is hours away from the age of every key.
_PERIODS_SECONDS = {"30d": 30 * DAY_SECONDS, "1d12h": 1.5 * DAY_SECONDS, "6h": DAY_SECONDS / 4}
_PROPAGATION_SECONDS = 3  # Until a group that was unavailable has applied a setting.


def change_retention(injector: Injector) -> None:
    """Sets the periods in random order, and then none. Old records must then survive a drain."""
    cluster = injector.cluster
    with injector.run_recorder("aged"):
        wait_until(lambda: int(cluster.run_command(
            "scan", "--route", AGED_ROUTE, "--until", "1d ago", "--count").stdout) > 200,
            "200 old records exist")
        refusal = cluster.run_command("config", "set", "retention", "6h", check=False)
        assert refusal.returncode and "--accept-data-loss" in refusal.stderr, refusal
        periods = injector.generator.sample(list(_PERIODS_SECONDS), len(_PERIODS_SECONDS))
        changes = [_set_retention(injector, period) for period in [*periods, "none"]]
        injector.retention_settings += [
            RetentionSetting(format_time(time.time() - _PERIODS_SECONDS[period]), *intervals)
            for period, *intervals in zip(periods, changes, changes[1:])]
        address = cluster.find_replicas(_format_old_key())[0].address
        cluster.run_command("node", "drain", address, timeout_seconds=120)
        cluster.run_command("node", "drain", "--cancel", address)


def _set_retention(injector: Injector, period: str) -> Interval:
    """Returns when the groups applied `period`. Half of the changes meet a leader's failure."""
    cluster, generator = injector.cluster, injector.generator
    arguments = ["config", "set", "retention", period, "--accept-data-loss"]
    start = time.monotonic()
    if generator.random() < 0.5:
        cluster.run_command(*arguments)
    else:
        fault = generator.choice([faults.kill_nodes, faults.pause_nodes])
        with injector.inject_fault(fault, cluster.find_replicas(_format_old_key())[0]):
            cluster.run_command(*arguments)
        cluster.wait_until_healthy()
        time.sleep(_PROPAGATION_SECONDS)
    change = Interval(start, time.monotonic())
    time.sleep(generator.uniform(0, 1.5))
    return change


def _format_old_key() -> str:
    return format_route_key(AGED_ROUTE, time.time() - 2 * DAY_SECONDS)
