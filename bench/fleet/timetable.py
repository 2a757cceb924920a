"""The Unix times of a run's phases. Every machine computes the same ones, so none coordinates."""

import time
from dataclasses import dataclass

from fleet.scenario import Scenario, Traffic

_CLIENT_SETUP_SECONDS = 3


@dataclass(frozen=True)
class TrafficPhase:
    traffic: Traffic
    start: float
    key_time: float  # About the timestamp in the keys that are inserted at `start`.

    @property
    def steady_start(self) -> float:
        return self.start + self.traffic.cold_start_seconds

    @property
    def steady_end(self) -> float:
        return self.steady_start + self.traffic.steady_seconds

    @property
    def end(self) -> float:
        return self.start + self.traffic.load_seconds + self.traffic.resend_seconds


class Timetable:
    def __init__(self, scenario: Scenario, start: float) -> None:
        self.start = start
        self.init_time = start + scenario.start_seconds / 3
        self.preload_start = start + scenario.start_seconds
        self.floor_start = self.preload_start + scenario.preload_seconds
        self.traffic_phases: list[TrafficPhase] = []
        end = self.floor_start + scenario.floor_seconds + scenario.settle_seconds
        key_time = self.preload_start
        for traffic in scenario.traffic:
            self.traffic_phases.append(TrafficPhase(traffic, end + _CLIENT_SETUP_SECONDS, key_time))
            end, key_time = self.traffic_phases[-1].end, key_time + traffic.load_seconds
        self.read_back_start = end
        self.end = end + scenario.read_back_seconds


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))
