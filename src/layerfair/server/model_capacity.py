"""Decide whether all models fit the servers. The formulas are those of docs/performance.md."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, replace
from typing import Any

from layerfair.admin_actions.models import ADDITION_RANGES, list_enrollments
from layerfair.admin_actions.round_control import parse_overrides
from layerfair.compute.disk_reserve import get_candidate_bytes, get_model_size, get_round_bytes
from layerfair.compute.row_objects import get_row_size
from layerfair.coordinator.stand_ins import find_worker_obstacle
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Range, Snapshot
from layerfair.protocol.stand_in_tasks import MAX_CONCURRENT_MEMBER_BYTES
from layerfair.rounds import keys
from layerfair.rounds.model_store import open_model_store
from layerfair.rounds.models import (
    list_model_names,
    list_model_records,
    read_all_models,
    select_model,
)
from layerfair.rounds.records import OpenRound, get_configured_settings, get_record, get_settings
from layerfair.rounds.schemas import read_schema
from layerfair.server.node import Node
from layerfair.server.worker_counts import choose_compute_worker_count, choose_stand_in_thread_count
from layerfair.storage.catalog import OBJECT_PREFIX, list_objects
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
        worker_count = choose_compute_worker_count(node.config, self.schema)
        return (
            self.count_gram_bytes(node.table.majority_count)
            + worker_count * _WORKER_BYTES
            + self._estimate_stand_in_bytes(node)
        )

    def count_gram_bytes(self, server_count: int) -> int:
        """Of one of `server_count` servers: its layers' Gram matrices, and a solve."""
        return (2 * -(-len(self.schema.layers) // server_count) + 4) * self.member_count**2

    def count_update_bytes(self) -> int:
        """Of one update of every member."""
        return self.member_count * get_row_size(self.schema, "int4")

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


async def read_load_records(node: Node, *other_keys: str) -> Snapshot:
    ranges: list[Range | str] = [*ADDITION_RANGES, keys.build_range(OBJECT_PREFIX), *other_keys]
    return await read_all_models(node.metadata, ranges, (keys.OPEN_ROUND, *keys.SETTINGS_KEYS))


def list_eligible_ids(snapshot: Snapshot, member_ids: Collection[str] | None) -> set[str]:
    enrolled_ids = set(list_enrollments(snapshot))
    return enrolled_ids if member_ids is None else enrolled_ids.intersection(member_ids)


async def get_loads(
    node: Node, snapshot: Snapshot, new_ids: Collection[str] = ()
) -> dict[str, ModelLoad]:
    """Return the active models' loads, once `new_ids` are enrolled too."""
    loads, enrolled_ids = {}, {*list_enrollments(snapshot), *new_ids}
    member_lists = {record.name: record.member_ids for record in list_model_records(snapshot)}
    for name in list_model_names(snapshot, includes_retired=False):
        model, listed_ids = select_model(snapshot, name), member_lists.get(name)
        schema_version = get_record(model, keys.OPEN_ROUND, OpenRound).schema_version
        schema = await read_schema(open_model_store(node.metadata, name), schema_version)
        member_ids = enrolled_ids if listed_ids is None else enrolled_ids.intersection(listed_ids)
        loads[name] = ModelLoad(schema, len(member_ids), get_settings(model).retained_versions)
    return loads


def check_capacity(
    node: Node,
    snapshot: Snapshot,
    subject: str,
    added: ModelLoad,
    others: Collection[ModelLoad],
    previous: ModelLoad | None = None,
) -> None:
    """Raise RequestError, with the numbers, unless every running server has room for all models.

    `previous` is the load that `added` replaces.
    """
    previous_bytes = previous.estimate_disk_bytes(node) if previous else 0
    catalog_bytes = sum(reference.size for reference in list_objects(snapshot))
    table, config = node.table, node.config
    other_disk_bytes = sum(load.estimate_disk_bytes(node) for load in others)
    other_memory_bytes = sum(load.estimate_memory_bytes(node) for load in others)
    for index in table.list_up():
        health, name = table.get_health(index), config.servers[index].name
        if not (health.free_disk_bytes or health.has_problem("disk_full")):
            raise UnavailableError(f"{name} has not measured its free disk space yet")
        # What the models store beyond their estimates, such as pinned versions, stays used.
        used_bytes = min(catalog_bytes // table.majority_count, other_disk_bytes + previous_bytes)
        disk_bytes = health.free_disk_bytes + used_bytes - health.reserved_disk_bytes
        for resource, added_bytes, other_bytes, available_bytes in (
            ("disk space", added.estimate_disk_bytes(node), other_disk_bytes, disk_bytes),
            ("memory", added.estimate_memory_bytes(node), other_memory_bytes, health.memory_bytes),
        ):
            if added_bytes + other_bytes > available_bytes:
                raise RequestError(
                    "conflict",
                    f"{subject} does not fit: with {added.member_count} eligible members and "
                    f"{added.retained_version_count} retained versions, it needs "
                    f"{_format_bytes(added_bytes)} of {resource} on each server, the other models "
                    f"need {_format_bytes(other_bytes)}, and {name} has "
                    f"{_format_bytes(max(0, available_bytes))} for all of them",
                )


def _count_min_disk_bytes(load: ModelLoad, previous: ModelLoad) -> int:
    """Count only what the change requests. A deployment works until its retention fills a disk."""
    if load.retained_version_count > previous.retained_version_count:
        return load.retained_version_count * get_model_size(load.schema)
    return load.count_update_bytes()


def check_single_model(
    node: Node, snapshot: Snapshot, load: ModelLoad, previous: ModelLoad
) -> None:
    """Raise RequestError if even the least that `load` needs exceeds over a minority of servers.

    It can stop no other model, so the upper bounds of `check_capacity` do not apply.
    """
    table, shortages = node.table, []
    used_bytes = sum(reference.size for reference in list_objects(snapshot)) // table.majority_count
    min_disk_bytes = _count_min_disk_bytes(load, previous) // table.majority_count
    min_memory_bytes = load.count_gram_bytes(table.server_count)
    for index in table.list_up():
        if not (health := table.get_health(index)).free_disk_bytes:
            continue  # It has not been measured yet.
        disk_bytes = max(0, health.free_disk_bytes - health.reserved_disk_bytes) + used_bytes
        for resource, count, available_bytes in (
            ("disk space", min_disk_bytes, disk_bytes),
            ("memory", min_memory_bytes, health.memory_bytes),
        ):
            if count > available_bytes:
                shortages.append(
                    f"{_format_bytes(count)} of {resource} on each server, and "
                    f"{node.config.servers[index].name} has {_format_bytes(available_bytes)}"
                )
                break
    if len(shortages) > table.server_count - table.majority_count:
        raise RequestError(
            "conflict",
            f"the model does not fit: with {load.member_count} members and "
            f"{load.retained_version_count} retained versions, it needs at least {shortages[0]}",
        )


async def _check_growth(
    node: Node,
    new_ids: Collection[str] = (),
    changes: Mapping[str, Callable[[Snapshot], dict[str, Any]]] | None = None,
) -> None:
    """Refuse a change that makes a model larger, unless all models fit afterwards.

    `changes` has, by model name, a function that returns the changed fields of its load.
    """
    snapshot = await read_load_records(node)
    before, after = await get_loads(node, snapshot), await get_loads(node, snapshot, new_ids)
    for name in after.keys() & (changes := changes or {}):
        after[name] = replace(after[name], **changes[name](snapshot))
    for name, load in after.items():
        previous = before[name]
        if load.estimate_disk_bytes(node) > previous.estimate_disk_bytes(
            node
        ) or load.estimate_memory_bytes(node) > previous.estimate_memory_bytes(node):
            if others := [other for key, other in after.items() if key != name]:
                check_capacity(node, snapshot, f"model {name!r}", load, others, previous)
            else:
                check_single_model(node, snapshot, load, previous)
            break  # That check covers the total.


async def check_new_members_fit(node: Node, member_ids: Collection[str]) -> None:
    await _check_growth(node, member_ids)


async def check_eligible_members_fit(
    node: Node, name: str, member_ids: Collection[str] | None
) -> None:
    def count_members(snapshot: Snapshot) -> dict[str, Any]:
        return {"member_count": len(list_eligible_ids(snapshot, member_ids))}

    await _check_growth(node, changes={name: count_members})


async def check_settings_fit(node: Node, name: str, patch: dict[str, Any]) -> None:
    def count_versions(snapshot: Snapshot) -> dict[str, Any]:
        configured = get_configured_settings(snapshot)
        overrides = parse_overrides(configured, {"retained_versions": patch["retained_versions"]})
        return {
            "retained_version_count": overrides.get(
                "retained_versions", configured.retained_versions
            )
        }

    if "retained_versions" in patch:
        await _check_growth(node, changes={name: count_versions})


async def check_schema_fits(node: Node, name: str, schema: ModelSchema) -> None:
    await _check_growth(node, changes={name: lambda snapshot: {"schema": schema}})
