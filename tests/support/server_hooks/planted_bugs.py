"""Deliberate bugs, each of which breaks one promise. They show that the checker can fail."""

import os
from dataclasses import replace

from fault_points import name_transaction, wrap_attribute

from layerfair.compute.driver import RoundJob
from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.rounds import coordinator, keys
from layerfair.rounds.context import Term
from layerfair.rounds.ledger import Ledger
from layerfair.server import access, downloads
from layerfair.storage import writer


def plant_acknowledgement_before_fsync():
    for name in ("fsync", "fdatasync"):

        @wrap_attribute(os, name)
        def skip_update_sync(sync, descriptor):
            if "/update-" not in os.readlink(f"/proc/self/fd/{descriptor}"):
                sync(descriptor)


def plant_requeued_round():
    """A coordinator that gets no reply to a publication adds its updates to the open round."""

    @wrap_attribute(coordinator, "publish_closed_round")
    async def publish_or_requeue(publish, term, job, state, *arguments):
        admissions = keys.build_range(keys.ADMISSIONS, state.published.version + 1)
        entries = (await term.metadata.read(admissions)).list(admissions.key)
        try:
            await publish(term, job, state, *arguments)
        except UnavailableError:
            for entry in entries:
                member_id = keys.parse_last_part(entry.key)
                key = keys.build_key(keys.ADMISSIONS, state.open_round.number, member_id)
                await term.commit(Transaction({key: 0}, {key: entry.value}))
            raise


def plant_repeated_step():
    """A second attempt at a round adds its step to the first attempt's. Receipts stay right."""
    attempted_bases = set()

    @wrap_attribute(RoundJob, "store_model")
    async def store_model(store, job, base, row_ids, outcome, *arguments):
        if base in attempted_bases:
            outcome = replace(outcome, steps=tuple(2 * step for step in outcome.steps))
        attempted_bases.add(base)
        return await store(job, base, row_ids, outcome, *arguments)


def plant_unfenced_coordinator():
    """A publication compares neither the term nor the version that it follows."""

    @wrap_attribute(Term, "fence")
    def skip_fence(fence, term, transaction):
        if name_transaction(transaction) == "publish":
            return replace(transaction, expected_revisions={})
        return fence(term, transaction)


def plant_stale_read():
    """A server without a majority serves downloads from the results of its last reads."""
    last_results = {}

    async def fall_back_to_last_result(call, store, *arguments):
        try:
            last_results[arguments] = await call(store, *arguments)
        except UnavailableError:
            if arguments not in last_results:
                raise
        return last_results[arguments]

    wrap_attribute(access, "authenticate")(fall_back_to_last_result)
    wrap_attribute(downloads, "_select_version")(fall_back_to_last_result)


def plant_report_of_another_version():
    """One report has the accuracies of the previous version, and scores that match them."""

    @wrap_attribute(Ledger, "get_round")
    async def get_mixed_round(get_round, ledger, number):
        committed = await get_round(ledger, number)
        if number != 3:
            return committed
        previous = {one.member_id: one for one in (await get_round(ledger, 2)).evaluations}
        evaluations = tuple(previous.get(one.member_id, one) for one in committed.evaluations)
        return replace(committed, evaluations=evaluations)


def plant_insufficient_parity():
    """A degraded write stores only the home shards of the servers that are up."""
    wrap_attribute(writer, "plan_placement")(
        lambda _, server_indexes, *arguments: {i: frozenset({i}) for i in server_indexes}
    )
    wrap_attribute(writer, "is_durable")(
        lambda _, placement, server_count: len(placement) > server_count // 2
    )
