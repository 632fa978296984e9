"""Audit the changes that an operator makes in the servers' files. They have no credential."""

import uuid
from collections import defaultdict
from dataclasses import dataclass

from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin_actions.audit import Change, Origin, add_audit_entry
from layerfair.config import RoundSettings, ServerAddress
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revisions

_AUDIT_KEYS = (keys.AUDIT_COUNT, keys.PUBLISHED, keys.SEAL)
_MACHINE_PREFIX = "cluster/machine/"  # _Machine, by server name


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


async def read_used_serials(metadata: MetadataStore) -> dict[str, tuple[str, ...]]:
    """Return the serial numbers of the certificates that each server has used, by its name."""
    serials_by_name: dict[str, tuple[str, ...]] = defaultdict(tuple)
    snapshot = await metadata.read(keys.build_range(keys.CERTIFICATES))
    for entry in snapshot.list(keys.CERTIFICATES):
        serials_by_name[entry.value.decode()] += (keys.parse_last_part(entry.key),)
    return dict(serials_by_name)
