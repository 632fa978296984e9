"""Each member's latest finished upload, so that one whose receipt was lost is not sent again.

The receipt of an update ID alone could be that of other content. The files are never synced.
"""

from contextlib import suppress
from pathlib import Path

from layerfair.storage.scratch import Scratch


def record_finished_upload(scratch: Scratch, upload_path: Path, update_id: str) -> None:
    """`upload_path` is the result of `get_upload_path`, whose stem identifies the member."""
    path = scratch.finished_uploads / upload_path.stem
    with suppress(OSError):
        path.unlink(missing_ok=True)  # ext4 would write a truncated file to the disk at once.
        path.write_text(f"{upload_path.name}\n{update_id}\n", "utf-8")


def find_update_id(scratch: Scratch, upload_path: Path) -> str | None:
    with suppress(OSError, ValueError):
        text = (scratch.finished_uploads / upload_path.stem).read_text("utf-8")
        name, update_id, _ = text.split("\n")
        if name == upload_path.name:
            return update_id
    return None
