"""Record the servers' machines, and audit what an operator changes in the servers' files."""

import uuid
from collections import defaultdict
from dataclasses import dataclass

from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin_actions.audit import Action, Change, Origin, add_audit_entry
from layerfair.config import RoundSettings, ServerAddress
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revisions

_AUDIT_KEYS = (keys.AUDIT_COUNT, keys.PUBLISHED, keys.SEAL)
_MACHINE_PREFIX = "cluster/machine/"  # _Machine, by server name
_GENERATION_PREFIX = "cluster/generation/"  # The highest that was allocated, by server name


@dataclass(frozen=True)
class _Machine:
    url: str
    generation: int
    certificate_serial: str


def _add_entry(snapshot: Snapshot, name: str, change: Change) -> Transaction:
    """Omit the entry while a restore or a move loads the log, or has sealed it."""
    if snapshot.get(keys.SEAL) or not snapshot.get(keys.PUBLISHED):
        return change.transaction
    return add_audit_entry(snapshot, name, change, Origin(uuid.uuid4().hex, None))


async def audit_agreed_settings(metadata: MetadataStore, record: Transaction) -> Transaction:
    """Extend a result of `plan_file_record` by an entry, if it changes the agreed settings."""
    snapshot = await metadata.read(keys.CONFIGURED_SETTINGS, *_AUDIT_KEYS)
    before = find_record(snapshot, keys.CONFIGURED_SETTINGS, RoundSettings)
    if before is None or keys.CONFIGURED_SETTINGS not in record.puts:
        return record
    after = decode_json(RoundSettings, record.puts[keys.CONFIGURED_SETTINGS])
    if not (names := {name for name, value in after if getattr(before, name) != value}):
        return record
    details = {"before": before.model_dump(include=names), "after": after.model_dump(include=names)}
    return _add_entry(snapshot, "settings.configure", Change(record, details))


async def record_machine(metadata: MetadataStore, address: ServerAddress, serial: str) -> bool:
    """Record a server's certificate, and audit a replacement or renewal. False on a conflict."""
    key = _MACHINE_PREFIX + address.name
    snapshot = await metadata.read(key, *_AUDIT_KEYS)
    previous = find_record(snapshot, key, _Machine)
    machine = _Machine(address.url, address.generation, serial)
    transaction = Transaction(puts={keys.CERTIFICATES + serial: address.name.encode()})
    if previous is None or (previous != machine and previous.generation <= machine.generation):
        puts = {key: encode_json(machine)}
        transaction = transaction.merge(Transaction(get_revisions(snapshot, key), puts))
        if previous:
            is_replaced = previous.generation < machine.generation
            name = "server.replace" if is_replaced else "server.renew"
            details = {"name": address.name, "before": vars(previous), "after": vars(machine)}
            transaction = _add_entry(snapshot, name, Change(transaction, details))
    return await metadata.commit(transaction) is not None


def allocate_generation(server_name: str, serial: str, min_generation: int) -> Action:
    """Give a new machine a generation that no other has, and record its certificate's `serial`.

    The details list the server's other certificates, which that machine revokes when it joins.
    """
    key = _GENERATION_PREFIX + server_name

    def plan_allocation(snapshot: Snapshot) -> Change:
        generation = max(min_generation, (find_record(snapshot, key, int) or 0) + 1)
        earlier_serials = sorted(set(_group_serials(snapshot).get(server_name, ())) - {serial})
        puts = {key: encode_json(generation), keys.CERTIFICATES + serial: server_name.encode()}
        details = {
            "name": server_name,
            "generation": generation,
            "certificate_serial": serial,
            "earlier_serials": earlier_serials,
        }
        return Change(Transaction(get_revisions(snapshot, key), puts), details)

    ranges = (key, keys.build_range(keys.CERTIFICATES))
    return Action("server.prepare", [server_name, serial], ranges, plan_allocation)


async def read_used_serials(metadata: MetadataStore) -> dict[str, tuple[str, ...]]:
    """Return the serial numbers of each server's used and prepared certificates, by its name."""
    return _group_serials(await metadata.read(keys.build_range(keys.CERTIFICATES)))


def _group_serials(snapshot: Snapshot) -> dict[str, tuple[str, ...]]:
    serials_by_name: dict[str, tuple[str, ...]] = defaultdict(tuple)
    for entry in snapshot.list(keys.CERTIFICATES):
        serials_by_name[entry.value.decode()] += (keys.parse_last_part(entry.key),)
    return dict(serials_by_name)
