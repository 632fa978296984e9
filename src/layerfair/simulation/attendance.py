"""Which members report in which round."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

_ROUNDS_PER_DAY = 144


@dataclass(frozen=True)
class Outage:
    """A two-state process: per-round probabilities of going offline and of returning."""

    start_rate: float = 0.0
    end_rate: float = 1.0
    min_round_count: int = 0

    def draw_online(
        self, generator: np.random.Generator, round_count: int, process_count: int
    ) -> NDArray[np.bool_]:
        """Return a (rounds, processes) mask. Every process starts online."""
        online = np.empty((round_count, process_count), np.bool_)
        offline_rounds_left = np.zeros(process_count, np.int64)
        for round_index in range(round_count):
            starts = (offline_rounds_left == 0) & (
                generator.random(process_count) < self.start_rate
            )
            durations = self.min_round_count + generator.geometric(self.end_rate, process_count)
            offline_rounds_left = np.where(starts, durations, offline_rounds_left)
            online[round_index] = offline_rounds_left == 0
            offline_rounds_left = np.maximum(offline_rounds_left - 1, 0)
        return online


@dataclass(frozen=True)
class Attendance:
    """Attendance probabilities are Beta-distributed per member. Outages affect minority groups."""

    majority_beta: tuple[float, float] = (5, 3.5)
    minority_beta: tuple[float, float] = (3, 5)
    daily_amplitude: float = 0.35
    always_present_count: int = 5
    member_outage: Outage = Outage(1 / 50, 1 / 40)
    group_outage: Outage = Outage(1 / 50, 1 / 25)
    join_round: int | None = None
    """If set, the last member is absent before this round, and attends every round from then on."""

    def draw_presence(
        self, generator: np.random.Generator, groups: NDArray[np.int64], round_count: int
    ) -> NDArray[np.bool_]:
        """Return a (rounds, members) mask with at least one member in each round.

        Group 0 is the majority. The mask of a shorter run is a prefix of that of a longer run.
        """
        member_count, is_minority = len(groups), groups > 0
        member_generator, group_generator, round_generator = generator.spawn(3)
        probabilities = np.where(
            is_minority,
            generator.beta(*self.minority_beta, member_count),
            generator.beta(*self.majority_beta, member_count),
        )
        phases = 2 * np.pi * np.arange(round_count)[:, None] / _ROUNDS_PER_DAY
        thresholds = probabilities * (1 + self.daily_amplitude * np.sin(phases))
        draws = round_generator.random((round_count, member_count))
        online = self.member_outage.draw_online(member_generator, round_count, member_count)
        group_count = int(groups.max()) + 1
        online &= self.group_outage.draw_online(group_generator, round_count, group_count)[
            :, groups
        ]
        presence: NDArray[np.bool_] = (draws < thresholds) & (online | ~is_minority)
        presence[:, : self.always_present_count] = True
        if self.join_round is not None:
            presence[:, -1] = np.arange(1, round_count + 1) >= self.join_round
        empty_rounds = ~presence.any(axis=1)
        presence[empty_rounds, draws[empty_rounds].argmin(axis=1)] = True
        return presence
