"""Members with the real client, one process each, that run rounds in lockstep."""

import logging
import multiprocessing
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cache, partial

import numpy as np
from support.cluster import wait_until

from layerfair import Client, Evaluation

_TIMEOUT_SECONDS = 600
_MAX_NOISE_OFFSET = 2**22


@dataclass(frozen=True)
class Record:
    update_id: str
    round_number: int
    version: int
    digest: str
    started_at: float
    sent_at: float
    acknowledged_at: float
    downloaded_at: float
    failure_count: int


def _get_accuracy(member_index):
    return 0.6 + member_index / 1000


class _Member:
    def __init__(self, kit_directory, index):
        self._index, self._progress_at, self._failure_count = index, 0.0, 0
        logger = logging.getLogger("layerfair.client")
        logger.setLevel(logging.DEBUG)
        logger.addFilter(self._count_failure)
        self._client = Client(kit_directory, on_progress=self._record_progress)
        self._model = self._client.fetch_model(timeout=_TIMEOUT_SECONDS)
        self._generator = np.random.default_rng(index)
        size = max(array.size for array in self._model.weights.values())
        # The positive mean gives the updates a common descent direction.
        self._noise = 1e-3 * (self._generator.random(size + _MAX_NOISE_OFFSET, np.float32) - 0.35)

    def _count_failure(self, log_record):
        self._failure_count += log_record.msg.startswith("request to %s failed")
        return log_record.levelno >= logging.WARNING

    def _record_progress(self, progress):
        self._progress_at = time.monotonic()

    def _evaluate_model(self):
        loss = (1 + self._index % 7 / 10) * 0.99**self._model.version
        return Evaluation(loss, _get_accuracy(self._index), 1000)

    def run_round(self):
        client, started_at = self._client, time.monotonic()
        self._failure_count = 0
        delta = {
            name: self._noise[self._generator.integers(_MAX_NOISE_OFFSET) :][: array.size]
            for name, array in self._model.weights.items()
        }
        receipt = client.submit_delta(
            self._model, delta, self._evaluate_model(), timeout=_TIMEOUT_SECONDS
        )
        times = started_at, self._progress_at, time.monotonic()
        model = self._model = client.fetch_model(self._model.version, _TIMEOUT_SECONDS)
        times += (time.monotonic(),)
        client.submit_evaluation(model, self._evaluate_model(), _TIMEOUT_SECONDS)
        identity = receipt.update_id, receipt.round_number, model.version, model.digest
        return Record(*identity, *times, self._failure_count)


_get_member = cache(_Member)


def _run_round(kit_directory, index):
    return _get_member(kit_directory, index).run_round()


class Members:
    def __init__(self, testbed, executors):
        self._testbed, self._executors, self._records = testbed, executors, []

    def measure_rounds(self, min_round_count, min_seconds=0):
        """Return the mean round, and the median and 99th percentile of its parts, in seconds."""
        samples, deadline = defaultdict(list), time.monotonic() + min_seconds
        kits, durations, failure_count = self._testbed.cluster.member_kits.values(), [], 0
        while len(durations) < min_round_count or time.monotonic() < deadline:
            started_at = time.monotonic()
            futures = [
                executor.submit(_run_round, kit, index)
                for index, (executor, kit) in enumerate(zip(self._executors, kits, strict=True))
            ]
            self._records += (records := [future.result() for future in futures])
            durations.append(time.monotonic() - started_at)
            closed_at = max(record.acknowledged_at for record in records)
            for record in records:
                samples["upload"].append(record.acknowledged_at - record.started_at)
                samples["acknowledgement"].append(record.acknowledged_at - record.sent_at)
                samples["close_to_download"].append(record.downloaded_at - closed_at)
                failure_count += record.failure_count
        return {
            "round_count": len(durations),
            "mean_round": np.mean(durations),
            **{name: np.percentile(values, [50, 99]).tolist() for name, values in samples.items()},
            "failed_requests": failure_count,
        }

    def verify_records(self):
        """Check each version's digest, each acknowledged update and each reported accuracy."""
        testbed, update_ids = self._testbed, defaultdict(list)
        accuracies = {
            member_id: _get_accuracy(index)
            for index, member_id in enumerate(testbed.cluster.member_kits)
        }
        for record in self._records:
            update_ids[record.round_number].append(record.update_id)
        for number, expected_ids in update_ids.items():
            path = f"/v1/reports/{number}"
            report = wait_until(partial(testbed.get_document, testbed.servers[0], path))
            digests = {record.digest for record in self._records if record.version == number}
            assert digests == {report["digest"]}, (number, digests)
            assert sorted(item["update_id"] for item in report["updates"]) == sorted(expected_ids)
            for member_id, accuracy in accuracies.items():
                assert abs(report["members"][member_id]["accuracy"] - accuracy) < 1e-6
        print(f"Verified {len(self._records)} updates in {len(update_ids)} rounds.")


@contextmanager
def run_members(testbed):
    """Start the cluster and its members, warm both up, and verify every record at the end."""
    context = multiprocessing.get_context("spawn")
    with testbed.cluster, ExitStack() as stack:
        executors = [
            stack.enter_context(ProcessPoolExecutor(1, context))
            for _ in testbed.cluster.member_kits
        ]
        members = Members(testbed, executors)
        members.measure_rounds(2)
        yield members
        members.verify_records()
