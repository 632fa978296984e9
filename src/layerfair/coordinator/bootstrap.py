"""Load the provisioned members and the initial model into an empty deployment."""

import asyncio
import hashlib
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from layerfair._support.serialization import decode_json, encode_json
from layerfair.coordinator.fenced_term import Term
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.credentials import create_initial_credential, encode_credentials
from layerfair.rounds.members import list_member_records
from layerfair.rounds.records import Member, OpenRound, Published
from layerfair.rounds.transitions import list_version_records
from layerfair.rpc import PeerTable
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.writer import create_memory_source, write_object

# Servers start a moment apart, and a write without one of them costs extra shards and a repair.
_PEER_WAIT_SECONDS = 3.0


@dataclass(frozen=True)
class BootstrapFile:
    format_version: Literal[1]
    admin_credential_hash: str
    members: dict[str, str]
    restoring_server: str | None = None
    """The server that loads a backup instead."""
    move_credential_hash: str | None = None
    """Of the credential with which `layerfair move finish` loads the deployment instead."""
    nonce: str | None = None
    """Makes the file of a restore unique, as the credential hashes make the others."""
    initial_model_digest: str | None = None
    """SHA-256. Releases before 0.4 did not write it."""
    deployment_id: str | None = None
    """The file's digest from before an erasure removed `members`."""

    def check_initial_model(self, path: Path, digest: str) -> None:
        if self.initial_model_digest not in (None, digest):
            raise ConfigurationError(
                f"{path} is damaged: it has SHA-256 {digest}, and `layerfair init` wrote "
                f"{self.initial_model_digest}. Copy the file again"
            )


async def wait_for_peers(table: PeerTable) -> None:
    deadline = time.monotonic() + _PEER_WAIT_SECONDS
    while len(table.list_up()) < table.server_count and time.monotonic() < deadline:
        await asyncio.sleep(0.05)


async def bootstrap_deployment(term: Term) -> None:
    """One transaction creates version 0, the members and round 1. Does nothing if they exist."""
    if (await term.metadata.read(keys.PUBLISHED)).get(keys.PUBLISHED):
        return
    bootstrap = decode_json(BootstrapFile, term.config.bootstrap_path.read_bytes())
    if bootstrap.restoring_server:
        raise UnavailableError(f"{bootstrap.restoring_server} has not loaded the backup yet")
    if bootstrap.move_credential_hash:
        raise UnavailableError("`layerfair move finish` has not opened this deployment yet")
    await wait_for_peers(term.network.table)
    content = await asyncio.to_thread(term.config.initial_model_path.read_bytes)
    digest = (await asyncio.to_thread(hashlib.sha256, content)).hexdigest()
    bootstrap.check_initial_model(term.config.initial_model_path, digest)
    reference = create_reference("model", len(content))
    async with declare_intent(term.metadata, reference) as intent:
        await write_object(term.network, reference, create_memory_source(content))
        now = time.time()
        published = Published(0, StoredModel(reference, digest), now)
        puts = {
            keys.PUBLISHED: encode_json(published),
            keys.COMMITTED: encode_json(0),
            keys.OPEN_ROUND: encode_json(OpenRound(1, now)),
            **encode_credentials(create_initial_credential(bootstrap.admin_credential_hash)),
            **list_version_records(published),
        }
        for member_id, credential_hash in bootstrap.members.items():
            puts |= list_member_records(Member(member_id, credential_hash, now))
        await intent.commit(
            term.metadata, term.fence_transaction(Transaction({keys.PUBLISHED: 0}, puts))
        )
