"""Delete this server's scratch files that can derive from an erased member, and its ID."""

import asyncio
import logging
from collections.abc import Collection
from dataclasses import dataclass, field

from layerfair.deployment_id import remove_initial_members
from layerfair.rounds import keys
from layerfair.rounds.erasures import ERASURE_RANGE, list_unfinished_erasures
from layerfair.rounds.models import MODEL_RANGE, list_model_names
from layerfair.server.node import Node
from layerfair.server.spool import delete_member_uploads
from layerfair.storage.scratch import Scratch

_RECHECK_SECONDS = 600.0

logger = logging.getLogger(__name__)


@dataclass
class ErasedFileDeleter:
    """Acts on each change of an erasure, the last of which follows all work on its updates."""

    node: Node
    _revisions: list[int] = field(default_factory=list)

    async def follow_erasures(self) -> None:
        snapshot = await self.node.metadata.read(ERASURE_RANGE, MODEL_RANGE)
        revisions = [entry.revision for entry in snapshot.list(keys.ERASURES)]
        if revisions != self._revisions:
            member_ids = list_unfinished_erasures(snapshot).keys()
            for name in list_model_names(snapshot):
                await asyncio.to_thread(self._delete_files, name, member_ids)
            try:
                await asyncio.to_thread(remove_initial_members, self.node.config)
            except OSError as error:  # The server directory may be read-only.
                logger.warning(
                    "cannot remove erased members from bootstrap.json: %s. Copy the file from "
                    "the deployment directory",
                    error,
                )
            self._revisions = revisions
        await self.node.metadata.wait_for_change(keys.ERASURES, snapshot.revision, _RECHECK_SECONDS)

    def _delete_files(self, model_name: str, member_ids: Collection[str]) -> None:
        scratch = Scratch(self.node.scratch.data_directory, model_name)
        for member_id in member_ids:
            delete_member_uploads(scratch.uploads, model_name, member_id)
        # These only save work. A file of sketches has every member's, and a server that was cut
        # off until the erasure finished does not learn the member's ID.
        for path in [*scratch.sketches.glob("*"), *scratch.finished_uploads.glob("*")]:
            path.unlink(missing_ok=True)
