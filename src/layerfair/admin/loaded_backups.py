"""Delete the decrypted backup that a restore wrote into the operator's directory."""

import shutil
from contextlib import suppress

from layerfair.admin.kit_record import is_in_deployment, list_linked_kits
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit


def delete_loaded_backups(kit: Kit, published_version: int) -> None:
    """A restore's first version exceeds all earlier ones, so `published_version` proves a load."""
    for linked_kit in filter(is_in_deployment, list_linked_kits(kit)):
        for directory in linked_kit.directory.resolve().parent.glob("servers/*/restore"):
            from layerfair.backup.manifest import OBJECTS_NAME, open_backup  # It imports NumPy.

            # A server that runs from this directory deletes it too, and a copy may be read-only.
            with suppress(ConfigurationError, OSError):
                if open_backup(directory).manifest.published_version <= published_version:
                    # While the manifest remains, the next command completes the deletion.
                    shutil.rmtree(directory / OBJECTS_NAME, ignore_errors=True)
                    shutil.rmtree(directory)
