"""A single-server deployment with a long history, written without uploading any update.

    PYTHONPATH=tests python -m support.history DIRECTORY --members 600 --rounds 1000

`with LocalCluster.open(DIRECTORY):` runs it, and training can continue. The records, archive and
index are real. Round times are drawn at random, and every version has the initial weights.
"""

import argparse
import asyncio
import hashlib
import random
import time
from dataclasses import replace
from pathlib import Path

from support.cluster import wait_until
from support.history_sources import SyntheticSource, WabashSource

from layerfair._support.serialization import encode_json
from layerfair.aggregation import AggregatorState, EvaluationSummary
from layerfair.archive.frames import ArchivedRound, encode_frame
from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.coordinator.archiving import EVALUATION_WINDOW_ROUNDS
from layerfair.metadata import Transaction
from layerfair.rounds import keys, records
from layerfair.rounds.last_known import convert_evaluation
from layerfair.rounds.receipts import derive_outcome
from layerfair.rounds.transitions import list_version_records
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import create_reference
from layerfair.storage.network import open_shard_network
from layerfair.storage.writer import create_memory_source, write_object
from layerfair.supervisor.stores import open_metadata_store
from layerfair.tensors.model_file import write_model

SEGMENT_ROUNDS = 256
INDEX_TIMEOUT_SECONDS = 900
STAGE_SHARES = {"gram": 0.35, "reduce": 0.05, "assess": 0.05, "solve": 0.2, "combine": 0.3}


def build_committed_rounds(source, digest, settings):
    """Yield each round of `source` as a CommittedRound. The last one commits before now."""
    generator = random.Random(0)
    started_at = time.time() - settings.evaluation_timeout - 60
    started_at -= source.round_count * settings.round_seconds
    last_known, previous = dict.fromkeys(source.member_ids), {}
    for number, result in enumerate(source.generate_rounds(), 1):
        closed_at = started_at + number * settings.round_seconds
        seconds = (1 + len(result.participant_ids) / 150) * generator.lognormvariate(0, 0.1)
        reason = f"an administrator restored the weights of version {result.restored_version}"
        publication = records.Publication(
            digest=digest,
            published_at=closed_at + seconds,
            updates=tuple(
                records.UpdateInput(member_id, f"update-{number}", number - 1, 0.5, 100)
                for member_id in result.participant_ids
            ),
            rejections={},
            layers=result.layers,
            step_size=result.step_size,
            outlier_member_ids=(),
            restored_version=result.restored_version,
            restore_reason=None if result.restored_version is None else reason,
            timings={stage: round(seconds * share, 4) for stage, share in STAGE_SHARES.items()},
        )
        current = {evaluation.member_id: evaluation for evaluation in result.evaluations}
        commitment = records.Commitment(
            publication.published_at + min(settings.evaluation_timeout, generator.gauss(70, 15)),
            len(current),
            {key: known for key, known in last_known.items() if key not in current},
        )
        record = records.RoundRecord(
            number=number,
            opened_at=closed_at - settings.round_seconds,
            closed_at=closed_at,
            strategy=settings.strategy,
            evaluations={
                key: EvaluationSummary(
                    evaluation.loss, evaluation.accuracy, evaluation.sample_count
                )
                for key, evaluation in previous.items()
            },
            restore_version=result.restored_version,
            removed_member_ids=(),
            publication=publication,
            commitment=commitment,
        )
        yield records.CommittedRound(record, tuple(result.evaluations))
        last_known |= {key: convert_evaluation(evaluation) for key, evaluation in current.items()}
        previous = current


def list_updates(record):
    return [
        records.Update(
            **vars(update),
            round_number=record.number,
            content_digest=hashlib.sha256(repr(update).encode()).hexdigest(),
            reference=create_reference("update", 1),
        )
        for update in record.publication.updates
    ]


def list_round_records(committed):
    """Return the metadata of a round that is not archived yet."""
    number = committed.record.number
    values = {keys.build_key(keys.ROUNDS, number): committed.record}
    for evaluation in committed.evaluations:
        values[keys.build_key(keys.EVALUATIONS, number, evaluation.member_id)] = evaluation
    for update in list_updates(committed.record):
        values[keys.build_key(keys.UPDATES, update.member_id, update.update_id)] = update
    return {key: encode_json(value) for key, value in values.items()}


async def store_object(metadata, network, kind, content):
    reference = create_reference(kind, len(content))
    async with declare_intent(metadata, reference) as intent:
        await write_object(network, reference, create_memory_source(content))
        await intent.commit(metadata, Transaction())
    return reference


async def write_history(config, source):
    """The server must have been bootstrapped, and be stopped."""
    table = PeerTable(1)
    table.set_health(0, ServerHealth())
    metadata, network = open_metadata_store(config), open_shard_network(config, table)
    snapshot = await metadata.read(keys.PUBLISHED)
    published = records.get_record(snapshot, keys.PUBLISHED, records.Published)
    last_round = source.round_count
    watermark = last_round - EVALUATION_WINDOW_ROUNDS
    frames, segments, latest_evaluations = [], [], {}
    for committed in build_committed_rounds(source, published.model.digest, config.rounds):
        record, number = committed.record, committed.record.number
        latest_evaluations |= {
            evaluation.member_id: evaluation for evaluation in committed.evaluations
        }
        published = replace(published, version=number, published_at=record.publication.published_at)
        puts = list_version_records(published)
        if number > watermark:
            puts |= list_round_records(committed)
        else:
            del puts[keys.build_key(keys.DIGESTS, number)]
            outcomes = tuple(derive_outcome(update, number, {}) for update in list_updates(record))
            frames.append(encode_frame(ArchivedRound(committed, outcomes)))
            if len(frames) == SEGMENT_ROUNDS or number == watermark:
                reference = await store_object(metadata, network, "archive", b"".join(frames))
                segments.append(records.ArchiveSegment(number, reference))
                frames.clear()
        if number > min(watermark, last_round - config.rounds.retained_versions):
            await metadata.commit(Transaction(puts=puts))
    state = AggregatorState.create(last_round)
    content = encode_json(records.Checkpoint(state))
    checkpoint = await store_object(metadata, network, "checkpoint", content)
    values = {
        keys.PUBLISHED: replace(published, checkpoint=checkpoint),
        keys.COMMITTED: last_round,
        keys.OPEN_ROUND: records.OpenRound(last_round + 1, record.closed_at),
        keys.ARCHIVE: records.Archive(tuple(segments)),
    }
    for member_id, evaluation in latest_evaluations.items():
        values[keys.build_key(keys.LATEST_EVALUATIONS, member_id)] = evaluation
    await metadata.commit(Transaction(puts={k: encode_json(v) for k, v in values.items()}))
    await network.peers.close()
    await metadata.close()


def create_history(directory, source):
    """Provision `directory` with the history of `source`, and leave its server stopped."""
    directory.mkdir(parents=True, exist_ok=True)
    model_path = directory / "initial.safetensors"
    write_model(source.initial_weights, model_path)
    with (
        LocalCluster.create(directory, model_path, 1, source.member_ids, cpu_count=2) as cluster,
        Transport(cluster.admin_kit, retry_timeout=INDEX_TIMEOUT_SECONDS) as transport,
    ):
        transport.get_status()  # This succeeds once the deployment is bootstrapped.
        server = cluster.servers[0]
        server.stop()
        asyncio.run(write_history(server.config, source))
        server.start()
        server.wait_until_ready()
        # This succeeds once the server has indexed the archive.
        wait_until(lambda: transport.request_json("GET", "/v1/report-summaries"))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--members", type=int, default=600)
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument(
        "--wabash", action="store_true", help="train the 600 members of that scenario (slower)"
    )
    arguments = parser.parse_args()
    if arguments.wabash:
        source = WabashSource(arguments.rounds)
    else:
        source = SyntheticSource(generate_member_ids(arguments.members), arguments.rounds)
    create_history(arguments.directory.absolute(), source)


if __name__ == "__main__":
    main()
