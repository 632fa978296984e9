"""Deliberate bugs, each of which breaks one promise. They show that the checker can fail."""

import os
from dataclasses import replace

from fault_points import name_transaction, wrap_attribute

from layerfair.aggregation.passes import rounding, verification
from layerfair.compute.driver import RoundJob
from layerfair.coordinator import closed_round
from layerfair.coordinator.fenced_term import Term
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.rounds.served_versions import ModelSelection
from layerfair.server.api import access, downloads
from layerfair.server.api.report_cache import ReportCache
from layerfair.storage import writer


def plant_acknowledgement_before_fsync():
    for name in ("fsync", "fdatasync"):

        @wrap_attribute(os, name)
        def skip_update_sync(sync, descriptor):
            if "/update-" not in os.readlink(f"/proc/self/fd/{descriptor}"):
                sync(descriptor)


def record_unanswered_publications():
    """Return a list that gains the transaction of each publication that gets no reply."""
    transactions = []

    @wrap_attribute(EtcdStore, "commit")
    async def commit_and_record(commit, store, transaction):
        try:
            return await commit(store, transaction)
        except UnavailableError:
            if name_transaction(transaction) == "publish":
                transactions.append(transaction)
            raise

    return transactions


def plant_requeued_round():
    """After a publication that got no reply, the next round includes its updates again."""
    unanswered, previous_updates = record_unanswered_publications(), []

    @wrap_attribute(closed_round, "list_records")
    def list_with_requeued(list_records, *arguments):
        updates = list_records(*arguments)
        if unanswered:
            unanswered.clear()
            return list(
                {update.member_id: update for update in updates + previous_updates}.values()
            )
        previous_updates[:] = updates
        return updates


def plant_repeated_step():
    """After a publication that got no reply, a step is applied twice. Receipts stay right."""
    unanswered = record_unanswered_publications()

    @wrap_attribute(RoundJob, "store_model")
    async def store_model(store, job, base, step, *arguments):
        if unanswered:
            unanswered.clear()
            step = replace(step, step_sizes=tuple(2 * size for size in step.step_sizes))
        return await store(job, base, step, *arguments)


def plant_unfenced_coordinator():
    """A publication compares neither the term nor the version that it follows."""

    @wrap_attribute(Term, "fence_transaction")
    def skip_fence(fence, term, transaction):
        if name_transaction(transaction) == "publish":
            return replace(transaction, expected_revisions={})
        return fence(term, transaction)


def plant_stale_read():
    """A server without a majority serves downloads from the results of its last reads."""
    last_results = {}

    async def fall_back_to_last_result(call, store, key, *arguments, **options):
        try:
            last_results[key] = result = await call(store, key, *arguments, **options)
        except UnavailableError:
            if (result := last_results.get(key)) is None:
                raise
            if isinstance(result, ModelSelection):
                result = replace(result, transaction=None)
        return result

    wrap_attribute(access, "authenticate")(fall_back_to_last_result)
    wrap_attribute(downloads, "select_version")(fall_back_to_last_result)


def plant_report_of_another_version():
    """One report has the accuracies of the previous version, and scores that match them."""

    @wrap_attribute(ReportCache, "get_report")
    async def get_mixed_report(get_report, cache, context, number, revision):
        cached = await get_report(cache, context, number, revision)
        if number == 3:
            previous = {e.member_id: e for e in (await context.lookup.get_round(2)).evaluations}
            evaluations = tuple(previous.get(e.member_id, e) for e in cached.committed.evaluations)
            cached.committed = replace(cached.committed, evaluations=evaluations)
        return cached


def plant_unguarded_rounding():
    """A step is quantized without a margin, and the report has the cosines before rounding."""

    @wrap_attribute(rounding, "solve_correction")
    def omit_margin(solve_correction, solution, geometry, *arguments):
        return 0 * geometry.norms

    @wrap_attribute(verification, "_measure_report")
    def skip_measurement(measure_report, report, *arguments):
        return report


def plant_incomplete_step_chain():
    """A member that is several versions behind receives only the last step."""

    @wrap_attribute(ModelSelection, "find_steps")
    def find_last_step(find_steps, selection, held_digest):
        files = find_steps(selection, held_digest)
        return files and files[-1:]


def plant_insufficient_parity():
    """A degraded write stores only the home shards of the servers that are up."""
    wrap_attribute(writer, "plan_placement")(
        lambda _, server_indexes, *arguments: {i: frozenset({i}) for i in server_indexes}
    )
    wrap_attribute(writer, "is_durable")(
        lambda _, placement, server_count: len(placement) > server_count // 2
    )
