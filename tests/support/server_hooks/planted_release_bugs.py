"""Deliberate bugs in releases. Together they make every check of releases fail."""

import time
from dataclasses import replace

from fault_points import wrap_attribute

from layerfair.aggregation import summarize_accuracies
from layerfair.rounds.releases import reports, transitions
from layerfair.rounds.releases.transitions import ReleaseChange
from layerfair.server.api import releases


def plant_cached_release():
    """The release routes notice a new release only after 20 reads, however slow the machine is."""
    cached, stale_read_count = None, 0

    @wrap_attribute(releases, "get_releases")
    def get_cached_releases(get_releases, snapshot):
        nonlocal cached, stale_read_count
        latest = get_releases(snapshot)
        stale_read_count += latest.current != cached
        if stale_read_count > 20:
            cached, stale_read_count = latest.current, 0
        return replace(latest, current=cached)


def plant_reused_release_number():
    @wrap_attribute(ReleaseChange, "add_release")
    def add_with_first_number(add_release, change, *arguments):
        change.releases = replace(change.releases, next_release_number=1)
        return add_release(change, *arguments)


def plant_release_time_of_read():
    wrap_attribute(reports.ReleaseReporter, "summarize")(
        lambda summarize, *arguments: summarize(*arguments) | {"released_at": time.time()}
    )


def plant_unreleased_winner():
    """Only the first winner becomes a release."""

    @wrap_attribute(ReleaseChange, "add_release")
    def add_first_release(add_release, change, *arguments):
        return change.releases.current or add_release(change, *arguments)


def plant_release_of_other_weights():
    """A winner's report is published with the weights of the previous release."""

    @wrap_attribute(ReleaseChange, "add_release")
    def add_previous_weights(add_release, change, source, *arguments):
        if current := change.releases.current:
            source = replace(source, model=current.model, step=None)
        return add_release(change, source, *arguments)


def plant_candidate_without_step():
    """A member that holds the release is told that it already holds the candidate."""

    @wrap_attribute(releases.ModelSelection, "find_steps")
    def find_version_steps(find_steps, *arguments):
        files = find_steps(*arguments)
        return files and tuple(f for f in files if "candidate" not in f.reference.object_id)


def plant_dropped_pair():
    @wrap_attribute(transitions, "collect_results")
    def collect_all_but_one(collect_results, *arguments):
        results = collect_results(*arguments)
        return replace(results, pairs=results.pairs[1:])


def plant_score_without_worst_member():
    @wrap_attribute(reports._Scores, "summarize")
    def summarize_scores(summarize, scores, reader):
        summary = summarize(scores, reader)
        accuracies = scores.table.list_values(lambda entry: entry.accuracy, includes_absent=False)
        if reader.is_anonymous or len(accuracies) < 2:
            return summary
        return summary | {
            "fairness_score": summarize_accuracies(sorted(accuracies)[1:]).fairness_score
        }


def plant_named_release_report():
    wrap_attribute(reports.Reader, "filter_ids")(lambda _, reader, member_ids: sorted(member_ids))
