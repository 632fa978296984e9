"""Download the files that travel with the model."""

import hashlib
from collections.abc import Mapping
from os import PathLike

from layerfair.client.call import Call
from layerfair.client.errors import ApiError, create_proxy_failure
from layerfair.client.transport import Transport
from layerfair.errors import ConfigurationError
from layerfair.protocol.attachments import (
    Attachment,
    omit_documents,
    select_digests,
    select_input_digests,
    validate_attachment_name,
)
from layerfair.protocol.models import DEFAULT_MODEL

_BLOCK_BYTES = 64 * 1024


def list_attachments(transport: Transport) -> list[Attachment]:
    """Return every revision, oldest first."""
    document = transport.request_json("GET", "/v1/attachments", required_keys=["attachments"])
    revisions: list[Attachment] = document["attachments"]
    return revisions


def _download_content(transport: Transport, digest: str, size: int) -> bytes:
    path, content, offset = f"/v1/attachments/{digest}", memoryview(bytearray(size)), 0

    def attempt(call: Call) -> bytes:
        nonlocal offset
        headers = {"Range": f"bytes={offset}-", "If-Range": f'"{digest}"'} if offset else {}
        with call.open_response("GET", path, headers) as connection:
            if (status := connection.response.status) != 206:
                offset = 0
                if connection.response.length not in (None, size):
                    raise create_proxy_failure(status, connection.read_body())
            while offset < size:
                offset += connection.read_into(content[offset : offset + _BLOCK_BYTES])
                call.record_offset(offset)
        offset = 0
        if hashlib.sha256(content).hexdigest() != digest:
            raise create_proxy_failure(status, bytes(content))
        return bytes(content)

    return transport.execute(f"GET {path}", attempt, timeout=None)


def download_attachments(transport: Transport, version: int | None = None) -> dict[str, bytes]:
    """Return the verified files of `version`, or the latest ones, by name."""
    revisions = list_attachments(transport)
    size_by_digest = {revision["digest"]: revision["size_bytes"] for revision in revisions}
    return {
        validate_attachment_name(name): _download_content(transport, digest, size_by_digest[digest])
        for name, digest in select_digests(revisions, version).items()
    }


def fetch_attachments(
    kit_directory: str | PathLike[str],
    version: int | None = None,
    *,
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
) -> dict[str, bytes]:
    """Return the latest files, which training needs, or those of a release's `version`, by name."""
    with Transport(
        kit_directory, state_directory=state_directory, model_name=model_name
    ) as transport:
        return download_attachments(transport, version)


def check_versions_fit_rows(
    transport: Transport, attachments: Mapping[str, bytes] | None, versions: Mapping[str, int]
) -> None:
    """Raise ConfigurationError unless each version has the files that prepared the loop's rows.

    `versions` are by description. Without `attachments`, the rows may depend on any latest file,
    but a file that a version never had is taken for an addition to the exports.
    """
    try:
        revisions = list_attachments(transport)
    except ApiError as error:
        if error.code != "not_found":
            raise
        return  # The servers precede release 0.5.
    used = select_input_digests(revisions)
    if attachments is not None:
        used = {name: hashlib.sha256(content).hexdigest() for name, content in attachments.items()}
        used = omit_documents(used)
    for description, version in versions.items():
        digests = select_input_digests(revisions, version)
        names = digests if attachments is None else used
        if changed_names := sorted(name for name in names if digests.get(name) != used.get(name)):
            raise ConfigurationError(
                f"{description} needs rows that are prepared with another {changed_names[0]} than "
                "this loop's. Comparisons resume once the loop and the release have the latest "
                "files, for which the operator runs `layerfair model release VERSION`. If that "
                "file does not affect the rows, pass the loop `attachments` without it"
            )


def check_attachments(transport: Transport, attachments: Mapping[str, bytes]) -> None:
    """Raise ConfigurationError unless each of `attachments` is the latest revision of its file."""
    digests = select_digests(list_attachments(transport))
    for name, content in attachments.items():
        if digests.get(name) != hashlib.sha256(content).hexdigest():
            raise ConfigurationError(
                f"the operator has {'changed' if name in digests else 'removed'} the attachment "
                f"{name}; call fetch_attachments again, prepare the rows with its result, and "
                "start a new loop"
            )
