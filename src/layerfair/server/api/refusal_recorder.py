"""Collect the refusals of uploads in an HTTP worker, and save them at a bounded rate."""

import asyncio
from dataclasses import dataclass, field, replace
from itertools import islice
from typing import NoReturn

from layerfair._support.concurrency import repeat_forever
from layerfair.deployment_identity import DeploymentIdentity
from layerfair.metadata import MetadataStore
from layerfair.rounds import keys
from layerfair.rounds.records import get_record
from layerfair.rounds.refusals import (
    RefusedUpload,
    RefusedUploads,
    merge_refusals,
    save_refusals,
)

_SAVE_INTERVAL_SECONDS = 2.0
_CREDENTIALS_PER_TRANSACTION = 50
# Anyone can send a credential that has not been authenticated.
_MAX_UNAUTHENTICATED_COUNT = 1000


@dataclass
class RefusalRecorder:
    """No response waits for it, so it also records the refusals during an outage."""

    metadata: MetadataStore
    _unsaved: dict[str, RefusedUploads] = field(default_factory=dict)
    """By credential hash, in the order of saving."""
    _has_unsaved: asyncio.Event = field(default_factory=asyncio.Event)

    def record_upload(
        self, credential_hash: str, upload: RefusedUpload, is_authenticated: bool = True
    ) -> None:
        if not is_authenticated and len(self._unsaved) >= _MAX_UNAUTHENTICATED_COUNT:
            return
        uploads = self._unsaved.setdefault(credential_hash, {})
        if other := uploads.get(upload.refusal.code):
            latest = max(upload, other, key=lambda item: item.refusal.last_refused_at)
            upload = replace(latest, refusal=merge_refusals([upload.refusal, other.refusal])[0])
        uploads[upload.refusal.code] = upload
        self._has_unsaved.set()

    async def run(self) -> NoReturn:
        await repeat_forever(self._save_batch, _SAVE_INTERVAL_SECONDS)

    async def _save_batch(self) -> None:
        while not self._unsaved:
            self._has_unsaved.clear()
            await self._has_unsaved.wait()
        snapshot = await self.metadata.read(keys.DEPLOYMENT)
        if not get_record(snapshot, keys.DEPLOYMENT, DeploymentIdentity).is_current:
            return  # Servers of an earlier release may be unable to read the records.
        hashes = list(islice(self._unsaved, _CREDENTIALS_PER_TRANSACTION))
        batch, is_saved = {item: self._unsaved.pop(item) for item in hashes}, False
        try:
            is_saved = await save_refusals(self.metadata, batch)
        finally:
            # If only the commit's reply was lost, this counts the refusals twice.
            for credential_hash, uploads in () if is_saved else batch.items():
                for upload in uploads.values():
                    self.record_upload(credential_hash, upload)
