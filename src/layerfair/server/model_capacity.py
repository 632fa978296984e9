"""Decide whether one more model fits. The formulas are those of docs/performance.md."""

from collections.abc import Sequence
from dataclasses import dataclass

from layerfair.compute.disk_reserve import get_candidate_bytes, get_model_size, get_round_bytes
from layerfair.compute.row_objects import get_row_size
from layerfair.coordinator.stand_ins import find_worker_obstacle
from layerfair.errors import RequestError, UnavailableError
from layerfair.protocol.stand_in_tasks import MAX_CONCURRENT_MEMBER_BYTES
from layerfair.server.node import Node
from layerfair.server.worker_counts import choose_compute_worker_count, choose_stand_in_thread_count
from layerfair.tensors import ModelSchema

_WORKER_BYTES = 64 << 20
# The latest two versions, and the one that a round builds.
_CACHED_MODEL_COUNT = 3
# Measurements: journal/stand-in-speed.md.
_PYTORCH_BYTES = 300 << 20
# The version, its trainable copy, the sum, and one member's gradients and activations.
_STAND_IN_MODEL_COUNT = 5
_STAND_IN_THREAD_MODEL_COUNT = 2


@dataclass(frozen=True)
class ModelLoad:
    schema: ModelSchema
    member_count: int
    retained_version_count: int

    def estimate_disk_bytes(self, node: Node) -> int:
        """Of one server, once every member has a stored update and one in the open round."""
        model_bytes, update_bytes = get_model_size(self.schema), get_row_size(self.schema, "int4")
        stored_bytes = 2 * self.member_count * update_bytes
        stored_bytes += self.retained_version_count * (model_bytes + update_bytes)
        return (
            stored_bytes // node.table.majority_count
            + _CACHED_MODEL_COUNT * model_bytes
            + get_round_bytes(self.schema)
            + get_candidate_bytes(self.schema)
        )

    def estimate_memory_bytes(self, node: Node) -> int:
        """Of one server: its layers' Gram matrices, a solve and all workers."""
        layer_count = -(-len(self.schema.layers) // node.table.majority_count)
        worker_count = choose_compute_worker_count(node.config, self.schema)
        return (
            (2 * layer_count + 4) * self.member_count**2
            + worker_count * _WORKER_BYTES
            + self._estimate_stand_in_bytes(node)
        )

    def _estimate_stand_in_bytes(self, node: Node) -> int:
        """Any server may become the coordinator, which runs the stand-in worker."""
        if find_worker_obstacle(self.schema):
            return 0
        model_bytes = get_model_size(self.schema)
        added_thread_count = choose_stand_in_thread_count(node.config) - 1
        thread_bytes = added_thread_count * _STAND_IN_THREAD_MODEL_COUNT * model_bytes
        return (
            _PYTORCH_BYTES
            + _STAND_IN_MODEL_COUNT * model_bytes
            + min(thread_bytes, MAX_CONCURRENT_MEMBER_BYTES)
        )


def _format_bytes(byte_count: int) -> str:
    return f"{byte_count / 1e6:,.0f} MB"


def check_capacity(
    node: Node, added: ModelLoad, others: Sequence[ModelLoad], catalog_bytes: int
) -> None:
    """Raise RequestError, with the numbers, unless every running server has room for all models.

    `catalog_bytes` is the size of all stored objects, which the estimates of `others` include.
    """
    table, config = node.table, node.config
    other_disk_bytes = sum(load.estimate_disk_bytes(node) for load in others)
    other_memory_bytes = sum(load.estimate_memory_bytes(node) for load in others)
    for index in table.list_up():
        health, name = table.get_health(index), config.servers[index].name
        if not (health.free_disk_bytes or health.has_problem("disk_full")):
            raise UnavailableError(f"{name} has not measured its free disk space yet")
        # What the other models store beyond their estimates, such as pinned versions, stays used.
        used_bytes = min(catalog_bytes // table.majority_count, other_disk_bytes)
        disk_bytes = health.free_disk_bytes + used_bytes - config.limits.reserved_disk_bytes
        for resource, added_bytes, other_bytes, available_bytes in (
            ("disk space", added.estimate_disk_bytes(node), other_disk_bytes, disk_bytes),
            ("memory", added.estimate_memory_bytes(node), other_memory_bytes, health.memory_bytes),
        ):
            if added_bytes + other_bytes > available_bytes:
                raise RequestError(
                    "conflict",
                    f"the model does not fit: with {added.member_count} eligible members and "
                    f"{added.retained_version_count} retained versions, it needs "
                    f"{_format_bytes(added_bytes)} of {resource} on each server, the other models "
                    f"need {_format_bytes(other_bytes)}, and {name} has "
                    f"{_format_bytes(max(0, available_bytes))} for all of them",
                )
