"""Publish the model that an administrator uploaded, in place of a closed round's result."""

import logging
import time
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.aggregation import POLICY_VERSION, AggregatorState
from layerfair.coordinator.fenced_term import Term
from layerfair.deployment_identity import DeploymentIdentity
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.lineage import LineageEntry
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.models import ModelRecord, get_record_key
from layerfair.rounds.records import (
    Checkpoint,
    Publication,
    Published,
    Replacement,
    RoundRecord,
    Update,
    get_record,
    get_revision,
    list_records,
)
from layerfair.rounds.schemas import describe_replacement, read_schema
from layerfair.rounds.stand_ins import plan_model_replacement
from layerfair.rounds.transitions import publish_round
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import create_reference
from layerfair.storage.writer import create_memory_source, write_object

logger = logging.getLogger(__name__)


async def publish_replacement(term: Term, state_snapshot: Snapshot) -> None:
    """In one transaction, publish the model, reject the round's updates and change the identity.

    The aggregator starts again, because its history and losses describe the old model.
    """
    replacement = get_record(state_snapshot, keys.REPLACEMENT, Replacement)
    version = replacement.version
    round_key = keys.build_key(keys.ROUNDS, version)
    rejections_key = keys.build_key(keys.REJECTIONS, version)
    admissions = keys.build_range(keys.ADMISSIONS, version)
    is_default = term.model_name == DEFAULT_MODEL
    identity_key = keys.DEPLOYMENT if is_default else get_record_key(term.model_name)
    snapshot = await term.metadata.read(round_key, rejections_key, admissions, identity_key)
    updates = tuple(list_records(snapshot, admissions.key, Update))
    identity = (
        get_record(snapshot, identity_key, DeploymentIdentity)
        if is_default
        else get_record(snapshot, identity_key, ModelRecord)
    )
    lineage = get_record(state_snapshot, keys.PUBLISHED, Published).lineage
    schemas = [await read_schema(term.metadata, item) for item in (lineage.schema_version, version)]
    content = encode_json(Checkpoint(AggregatorState.create(version)))
    checkpoint = create_reference("checkpoint", len(content))
    async with declare_intent(term.metadata, checkpoint) as intent:
        await write_object(term.network, checkpoint, create_memory_source(content))
        published = Published(
            version,
            replacement.model,
            time.time(),
            checkpoint=checkpoint,
            lineage=lineage.add_entries(LineageEntry(version, None, "replacement")),
        )
        publication = Publication(
            digest=replacement.model.digest,
            published_at=published.published_at,
            updates=updates,
            rejections={update.member_id: describe_replacement(version) for update in updates},
            layers=(),
            step_size=0.0,
            outlier_member_ids=(),
            restored_version=None,
            restore_reason=None,
            timings={},
            is_replacement=True,
            policy_version=POLICY_VERSION,
        )
        record = get_record(snapshot, round_key, RoundRecord)
        transaction = publish_round(
            state_snapshot, record, publication, published, get_revision(snapshot, rejections_key)
        )
        puts = {identity_key: encode_json(replace(identity, schema_version=version))}
        revisions = {identity_key: get_revision(snapshot, identity_key)}
        transaction = transaction.merge(Transaction(revisions, puts, [keys.REPLACEMENT]))
        transaction = transaction.merge(plan_model_replacement(*schemas))
        if await intent.commit(term.metadata, term.fence_transaction(transaction)):
            logger.info("published version %d, which replaces the model", version)
