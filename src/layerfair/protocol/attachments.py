"""Files that travel with a model's versions and releases. See docs/deploying.md."""

import re
from collections.abc import Iterable, Mapping
from typing import TypeVar

from typing_extensions import TypedDict

from layerfair.errors import ConfigurationError

MAX_ATTACHMENT_BYTES = 8 << 20
MODEL_NAME, PUBLISHED_NAME = "model.safetensors", "published.safetensors"
CARD_NAME, REPORT_NAME, DECISION_NAME = "README.md", "report.json", "decision.json"
CHECKSUMS_NAME = "SHA256SUMS"
_EXPORT_NAMES = (MODEL_NAME, PUBLISHED_NAME, CARD_NAME, REPORT_NAME, DECISION_NAME, CHECKSUMS_NAME)
_WINDOWS_INVALID_NAME = re.compile(r"(con|prn|aux|nul|com\d|lpt\d)(\..*)?|.*\.", re.IGNORECASE)
_DOCUMENT_NAME = re.compile(r"(?i)(licen[cs]e|notice|copying)(\.txt)?|.+\.(md|rst|pdf)")

Content = TypeVar("Content", str, bytes)


class Attachment(TypedDict):
    """One revision of a file. It applies from `first_version` until the next revision's.

    `digest` is the content's SHA-256, or null if this revision removes the file.
    """

    name: str
    digest: str | None
    size_bytes: int
    first_version: int
    attached_at: float


def validate_attachment_name(name: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}", name):
        raise ConfigurationError(
            "an attachment's name must be 1 to 64 letters, digits, '.', '-' or '_', and start with "
            f"a letter or digit; received {name!r:.80}"
        )
    if name.lower() in map(str.lower, _EXPORT_NAMES):
        raise ConfigurationError(f"{name} is a file of every release's export; use another name")
    return name


def is_valid_on_windows(name: str) -> bool:
    """Windows reserves the names of devices, with any extension, and drops a final dot."""
    return not _WINDOWS_INVALID_NAME.fullmatch(name)


def omit_documents(files: Mapping[str, Content]) -> dict[str, Content]:
    """Keep the files that can affect how rows are prepared."""
    return {name: item for name, item in files.items() if not _DOCUMENT_NAME.fullmatch(name)}


def select_digests(revisions: Iterable[Attachment], version: int | None = None) -> dict[str, str]:
    """Return the digests of the files of `version`, or of the latest files, by name."""
    digests = {
        revision["name"]: revision["digest"]
        for revision in revisions
        if version is None or revision["first_version"] <= version
    }
    return {name: digest for name, digest in digests.items() if digest}


def select_input_digests(
    revisions: Iterable[Attachment], version: int | None = None
) -> dict[str, str]:
    """Like `select_digests`, but only the files that can affect how rows are prepared."""
    return omit_documents(select_digests(revisions, version))
