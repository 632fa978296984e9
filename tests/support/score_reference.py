"""The scores of docs/reports.md, recomputed from every evaluation. Imports no product code."""

import math
from statistics import NormalDist, fmean, harmonic_mean, pstdev

SCORE_NAMES = ("accuracy", "balanced_accuracy", "recall", "precision")
HEADLINE_NAMES = ("auc", "balanced_accuracy", "accuracy")


def get_state(evaluation):
    if not evaluation["sample_count"]:
        return "no_rows"
    return "failed" if evaluation["loss"] is None else "evaluated"


def measure_scores(evaluation):
    """Return the defined scores of one evaluation with two classes, by name."""
    if not evaluation or get_state(evaluation) != "evaluated":
        return {}
    scores = {
        "loss": evaluation["loss"],
        "accuracy": evaluation.get("accuracy"),
        **evaluation.get("metrics", {}),
    }
    if matrix := evaluation.get("confusion_matrix"):
        (true_negatives, false_positives), (_, true_positives) = matrix
        negatives, positives = map(sum, matrix)
        if positives:
            scores["recall"] = true_positives / positives
        if positives and negatives:
            scores["balanced_accuracy"] = (scores["recall"] + true_negatives / negatives) / 2
        if true_positives + false_positives:
            scores["precision"] = true_positives / (true_positives + false_positives)
    return {name: value for name, value in scores.items() if value is not None}


def find_last_known(evaluations):
    """Return the evaluation that last measured each score, and whether the member is failing."""
    sources, has_failed = {}, False
    for evaluation in evaluations:
        scores = measure_scores(evaluation)
        if evaluation["sample_count"]:
            has_failed = get_state(evaluation) == "failed"
        if "accuracy" in scores and "confusion_matrix" not in evaluation:
            sources.pop("balanced_accuracy", None)
        sources |= dict.fromkeys(scores, evaluation)
    return sources, has_failed


def compute_interval(evaluation, name):
    """Return the 95% Wilson interval of the score `name`."""
    score, count = measure_scores(evaluation)[name], evaluation["sample_count"]
    if name != "accuracy" and "confusion_matrix" in evaluation:
        count = round(2 * harmonic_mean(list(map(sum, evaluation["confusion_matrix"]))))
    count /= 2 if name == "auc" else 1
    z = NormalDist().inv_cdf(0.975)
    radius = z * math.sqrt(score * (1 - score) / count + z**2 / (4 * count**2))
    return [(score + z**2 / (2 * count) + sign * radius) / (1 + z**2 / count) for sign in (-1, 1)]


def compute_jain_index(values):
    if not values:
        return None
    return sum(values) ** 2 / (len(values) * sum(v**2 for v in values)) if any(values) else 1


def compute_statistics(rows, is_named):
    """`rows` holds a value and a `sample_count` for each member."""
    if not rows:
        return None
    values, count = sorted(value for value, _ in rows), math.ceil(len(rows) / 10)
    largest = fmean(value for value, _ in sorted(rows, key=lambda row: -row[1])[:5])
    lowest = fmean(values[:count])
    statistics = {"member_count": len(rows), "mean": fmean(values), "largest_members": largest}
    if is_named:
        return statistics | {"lowest_decile": lowest, "highest_decile": fmean(values[-count:])}
    return statistics | {"worst_decile": lowest, "gap_points": 100 * (largest - lowest)}


class ReferenceReport:
    """`current` has each member's evaluation of the model, and `earlier` its earlier ones."""

    def __init__(self, current, earlier, headline_name=None):
        self.current = current
        self.known = {
            key: find_last_known([*earlier.get(key, ()), *filter(None, [current.get(key)])])
            for key in sorted(current.keys() | earlier.keys())
        }
        every = [*current.items(), *((key, e) for key in earlier for e in earlier[key])]
        self.sizes = {key: e["sample_count"] for key, e in every if e["sample_count"]}
        self.scored_ids = {key for key, e in current.items() if get_state(e) == "evaluated"}
        self.headline_name = headline_name or next(
            filter(self.is_sent_by_most, HEADLINE_NAMES), "accuracy"
        )
        self.compared_names = (self.headline_name, *HEADLINE_NAMES)

    def is_sent_by_most(self, name):
        def has_one_class(evaluation):
            return not all(map(sum, evaluation.get("confusion_matrix", ())))

        members = [sources for sources, _ in self.known.values() if sources]
        able_count = sum(
            name in s or "balanced_accuracy" in s or not has_one_class(s.get("accuracy", {}))
            for s in members
        )
        count = len(self.list_sources(name))
        omitting_count = sum(
            "accuracy" in measure_scores(e)
            and name not in measure_scores(e)
            and not has_one_class(e)
            for e in self.current.values()
        )
        return (
            count > able_count / 2
            and count >= min(2, len(members))
            and omitting_count <= max(len(self.list_evaluated(name)), 1, 0.05 * len(members))
            and self.summarize_score(name)
        )

    def list_sources(self, name):
        return {key: sources[name] for key, (sources, _) in self.known.items() if name in sources}

    def list_evaluated(self, name):
        measured = ((measure_scores(e), e["sample_count"]) for e in self.current.values())
        return [(scores[name], count) for scores, count in measured if name in scores]

    def list_all_members(self, name, is_named=False):
        rows = {
            key: (measure_scores(source)[name], source["sample_count"])
            for key, source in self.list_sources(name).items()
        }
        if rows and not is_named:
            rows |= {key: (0, self.sizes[key]) for key, (_, failed) in self.known.items() if failed}
        return list(rows.values())

    def summarize_score(self, name, is_named=False):
        is_still_sent = (
            self.list_evaluated(name) or self.list_sources(name).keys() - self.scored_ids
        )
        if not (self.scored_ids and is_still_sent):
            return None
        return {
            "evaluated": compute_statistics(self.list_evaluated(name), is_named),
            "all_members": compute_statistics(self.list_all_members(name, is_named), is_named),
        }

    def summarize_model(self):
        """Return the fields that the reports of rounds, candidates and releases share."""
        if headline := self.summarize_score(self.headline_name):
            values = [value for value, _ in self.list_all_members(self.headline_name)]
            headline["fairness_score"] = compute_jain_index(values)
            headline["metric"] = self.headline_name
            versions = [
                source["version"]
                for key, source in self.list_sources(self.headline_name).items()
                if not self.known[key][1]
                and self.headline_name not in measure_scores(self.current.get(key))
            ]
            if versions:
                summary = {"member_count": len(versions), "oldest_version": min(versions)}
                headline["last_known"] = summary
        states = [get_state(evaluation) for evaluation in self.current.values()]
        losses = [
            (e["loss"], e["sample_count"])
            for e in self.current.values()
            if get_state(e) == "evaluated"
        ]
        fairness_metric = next(filter(self.list_evaluated, self.compared_names), None)
        measured = self.list_evaluated(fairness_metric)
        if losses and not measured:
            fairness_metric, measured = "loss", losses
        return {
            "headline": headline,
            "scores": {name: self.summarize_score(name) for name in SCORE_NAMES},
            "metrics": {"auc": self.summarize_score("auc", is_named=True)},
            "loss_summary": {"evaluated": compute_statistics(losses, True)} if losses else None,
            "evaluation_count": len(states),
            "failed_evaluation_count": states.count("failed"),
            "fairness_metric": fairness_metric,
            "fairness_score": 0
            if states and not losses
            else compute_jain_index([value for value, _ in measured]),
        }

    def summarize_round(self):
        summary = self.summarize_model()
        for name in SCORE_NAMES:
            statistics = compute_statistics(self.list_evaluated(name), False) or {}
            summary |= {f"{key}_{name}": statistics.get(key) for key in ("mean", "worst_decile")}
        accuracies = [value for value, _ in self.list_evaluated("accuracy")]
        summary["accuracy_standard_deviation"] = pstdev(accuracies) if accuracies else None
        summary["member_count"] = len(self.known)
        summary["coverage"] = len(self.current) / len(self.known)
        return summary

    def describe_member(self, member_id):
        evaluation, (sources, _) = self.current.get(member_id), self.known[member_id]
        scores = measure_scores(evaluation)
        known = {n: measure_scores(source)[n] for n, source in sources.items() if n not in scores}
        entry = {"state": evaluation and get_state(evaluation)}
        for name in SCORE_NAMES:
            entry |= {name: scores.get(name), f"last_known_{name}": known.get(name)}
        for name, prefix in (("accuracy", ""), ("balanced_accuracy", "balanced_")):
            if name in scores:
                entry[f"{prefix}confidence_interval"] = compute_interval(evaluation, name)
        if "accuracy" in known:
            entry["last_known_version"] = sources["accuracy"]["version"]
        for field, values in (("metrics", scores), ("last_known_metrics", known)):
            entry[field] = {"auc": values["auc"]} if "auc" in values else None
        return entry

    def list_behind_member_ids(self):
        if not self.summarize_score(self.headline_name):
            return []

        def is_below_mean(sources):
            if name := next((name for name in self.compared_names if name in sources), None):
                mean = fmean(value for value, _ in self.list_all_members(name))
                return compute_interval(sources[name], name)[1] < mean
            return False

        behind_ids = []
        for key, (sources, has_failed) in self.known.items():
            measured = dict.fromkeys(measure_scores(self.current.get(key)), self.current.get(key))
            if has_failed or is_below_mean(sources) or is_below_mean(measured):
                behind_ids.append(key)
        return sorted(behind_ids)


def list_differences(actual, expected, path=""):
    """Compare the fields of `expected`. A missing or empty field equals None."""
    if isinstance(expected, dict) and isinstance(actual or {}, dict):
        return [
            difference
            for key, value in expected.items()
            for difference in list_differences((actual or {}).get(key), value, f"{path}/{key}")
        ]
    if isinstance(expected, list) and isinstance(actual, list) and len(actual) == len(expected):
        return list_differences(dict(enumerate(actual)), dict(enumerate(expected)), path)
    if isinstance(expected, int | float) and isinstance(actual, int | float):
        is_equal = math.isclose(actual, expected, abs_tol=1e-5)
    else:
        is_equal = actual == expected or (expected is None and actual == {})
    return [] if is_equal else [f"{path}: {actual}, expected {expected}"]
