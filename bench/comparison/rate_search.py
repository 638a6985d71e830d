"""Finds the highest rate that a gateway carries within the limits on loss and delay."""

import dataclasses
import logging
from dataclasses import dataclass

from .cpu_meter import CpuMeter
from .generator import Generator, Load, TrialResult

MAX_LOSS_FRACTION = 0.001
MAX_P99_DELAY_MS = 1.0
MIN_DELIVERED_FRACTION = 0.97  # Of the requested rate. Below it, the generator is the limit.
SATURATED_FRACTION = 0.8
TRIAL_SECONDS = 1
ATTEMPTS_PER_RATE = 3  # One stall of a virtual CPU fails a trial at any rate.
SEARCH_FACTOR = 1.15  # A gateway needs seconds to recover from a trial far above its capacity.
SEARCH_PRECISION = 1.04
SEARCH_RANGE = 5  # The search gives up this far below its first rate.


@dataclass(frozen=True)
class Rig:
    """A running gateway with established flows."""

    generator: Generator
    measured_cpus: list[int]
    cpu_roles: tuple[str, ...] = ()  # What each of those runs, if they differ.


@dataclass(frozen=True)
class Measurement:
    offered_rate: float
    rate: float
    count: int  # Of delivered packets, or of completed connections.
    trial: TrialResult
    busy_seconds: tuple[float, ...] = ()  # Of each measured CPU. Only measure_cost() sets it.

    @property
    def count_per_cpu_second(self) -> float:
        return self.count and self.count / sum(self.busy_seconds)

    @property
    def is_within_limits(self) -> bool:
        # Replayed packets can arrive twice, which makes the loss negative.
        return (abs(self.trial.loss_fraction) < MAX_LOSS_FRACTION
                and self.trial.p99_delay_ms < MAX_P99_DELAY_MS
                and self.rate >= MIN_DELIVERED_FRACTION * self.offered_rate)


def measure_rate(rig: Rig, unit: Load, rate: float,
                 seconds: float = TRIAL_SECONDS) -> Measurement:
    """`unit` is the load at a rate of 1. Without data packets, a rate counts connections."""
    load = dataclasses.replace(unit, seconds=seconds, data_rate=unit.data_rate * rate,
                               short_flow_rate=unit.short_flow_rate * rate)
    trial = rig.generator.run_trial(load)
    count = trial.received_count if unit.data_rate else trial.completed_flow_count
    logging.debug("offered %9.0f/s, delivered %9.0f/s, loss %7.3f%%, delay %.3f ms, p99 %.3f ms",
                  rate, count / load.seconds, 100 * trial.loss_fraction, trial.median_delay_ms,
                  trial.p99_delay_ms)
    return Measurement(rate, count / load.seconds, count, trial)


def measure_cost(rig: Rig, meter: CpuMeter, unit: Load, rate: float) -> Measurement:
    start_seconds = meter.list_busy_seconds()
    measurement = dataclasses.replace(measure_rate(rig, unit, rate), busy_seconds=tuple(
        end - start for start, end in zip(start_seconds, meter.list_busy_seconds())))
    logging.debug("%9.0f per CPU-second", measurement.count_per_cpu_second)
    return measurement


def find_max_rate(rig: Rig, meter: CpuMeter, unit: Load, first_rate: float) -> Measurement:
    """Returns the trial at the highest rate within the limits. Without one, the rates are 0."""
    best: Measurement | None = None
    lowest_failed_rate = float("inf")
    rate = first_rate
    while best is None or lowest_failed_rate > SEARCH_PRECISION * best.offered_rate:
        if rate < first_rate / SEARCH_RANGE:
            logging.warning("no rate met the limits on loss and delay; is the machine busy?")
            return Measurement(0, 0, 0, measure_rate(rig, unit, rate).trial)
        for _ in range(ATTEMPTS_PER_RATE):
            attempt = measure_cost(rig, meter, unit, rate)
            if attempt.is_within_limits:
                if best is None:
                    # A transient after the start can fail any rate, so those are tried again.
                    lowest_failed_rate = float("inf")
                best = attempt
                break
        else:
            lowest_failed_rate = rate
        if best is None:
            rate /= SEARCH_FACTOR
        else:
            rate = min(best.offered_rate * SEARCH_FACTOR,
                       (best.offered_rate * lowest_failed_rate) ** 0.5)
    return best


def find_saturation_rate(rig: Rig, unit: Load, first_rate: float) -> float:
    """Returns the highest delivered rate, whatever the loss and delay."""
    best_rate = 0.0
    rate = first_rate
    while True:
        best_rate = max(best_rate, measure_rate(rig, unit, rate).rate)
        if best_rate < SATURATED_FRACTION * rate:
            return best_rate
        rate *= SEARCH_FACTOR
