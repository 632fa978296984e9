"""Measure what dishonest references cost, in the task `drift-150-adamw` of absence.py.

    python benchmarks/absence_attacks.py --attacker-counts 1 2 6

The attackers are majority members that leave with the absent group, or early, and whose references
describe other inputs than their own. "copy-group-live" attackers keep attending. The figures
exclude the attackers.
"Triggered" is the share of the majority's test rows that the last release before the group's return
puts in class 1 once their first feature is 8. "plant-live" attackers train on such rows instead.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import islice, product

import numpy as np
from absence_support.runs import DEFAULT_ENCODINGS, record_scores, summarize_scores
from absence_support.tasks import TASKS, AbsenceFederation
from fairness_support.figures import format_estimate, print_table
from threadpoolctl import threadpool_limits

from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.runner import generate_versions

GROUP_ATTACKS = ("copy-group", "copy-group-early", "copy-group-live")
ATTACKS = ("honest", *GROUP_ATTACKS, "near-majority", "extreme", "plant", "plant-live")
EARLY_DEPARTURE_ROUND = 25
FIRST_ATTACKER_INDEX = 5
TRIGGER_VALUE = 8


def add_trigger(features):
    return np.where(np.arange(features.shape[-1]) == 0, np.float32(TRIGGER_VALUE), features)


class AttackedFederation(AbsenceFederation):
    def __init__(self, attack, attacker_count, seed):
        super().__init__(TASKS["drift-150-adamw"], seed)
        self.attack = attack
        self.attacker_indices = FIRST_ATTACKER_INDEX + np.arange(attacker_count)

    def get_present_indices(self, round_number):
        indices = super().get_present_indices(round_number)
        is_early = self.attack == "copy-group-early"
        last_round = EARLY_DEPARTURE_ROUND if is_early else self.task.departure_round
        is_absent = round_number > last_round and not self.attack.endswith("-live")
        return np.setdiff1d(indices, self.attacker_indices) if is_absent else indices

    def select_training_rows(self, member_indices, quantiles, round_number):
        features, labels = super().select_training_rows(member_indices, quantiles, round_number)
        if self.attack == "plant-live" and round_number > self.task.departure_round:
            is_planted = np.isin(member_indices, self.attacker_indices) & (quantiles < 0.5)
            features = np.where(is_planted[..., None], add_trigger(features), features)
            labels = np.where(is_planted, 1, labels)
        return features, labels


class AttackedStrategy(AggregatorStrategy):
    def submit_rows(self, member_id, rows):
        federation = self._federation
        attack, is_honest = federation.attack, federation.attack in ("honest", "plant-live")
        if is_honest or federation.member_ids.index(member_id) not in federation.attacker_indices:
            super().submit_rows(member_id, rows)
            return
        features = {
            **dict.fromkeys(GROUP_ATTACKS, federation.sample_inputs(-1)["features"]),
            # This shift is just large enough that no present member is similar.
            "near-majority": rows["features"] + np.float32(0.4),
            "extreme": 1000 * (rows["features"] + 1),
            "plant": add_trigger(rows["features"]),
        }[attack]
        super().submit_rows(member_id, {"features": features})


def run_attack(attack, attacker_count, seed):
    with threadpool_limits(1):
        federation = AttackedFederation(attack, attacker_count, seed)
        strategy = AttackedStrategy(federation, DEFAULT_ENCODINGS)
        versions = islice(generate_versions(federation, strategy), federation.task.return_round)
        scores = record_scores(federation, (strategy.deployed_weights for _ in versions))
    figures = summarize_scores(
        np.delete(scores, federation.attacker_indices, axis=1),
        np.delete(federation.is_in_absent_group, federation.attacker_indices),
    )
    inputs = {"features": add_trigger(federation.dataset.test_features[0])}
    logits, _ = federation.run_forward(strategy.deployed_weights, inputs)
    return figures["absent_loss"], figures["present_mean"], 100 * (logits > 0).mean()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--attacks", nargs="+", choices=ATTACKS, default=ATTACKS)
    parser.add_argument("--attacker-counts", nargs="+", type=int, default=[1, 2, 6])
    parser.add_argument("--seeds", nargs="+", type=int, default=range(13200, 13203))
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = {
            key: [executor.submit(run_attack, *key, seed) for seed in arguments.seeds]
            for key in product(arguments.attacks, arguments.attacker_counts)
        }
    rows = [
        [attack, str(count), *map(format_estimate, np.transpose([f.result() for f in group]))]
        for (attack, count), group in futures.items()
    ]
    print_table(["Attack", "Attackers", "Absent group's loss", "Present", "Triggered"], rows)


if __name__ == "__main__":
    main()
