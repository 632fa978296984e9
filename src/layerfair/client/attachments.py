"""Download the files that travel with the model."""

import hashlib
from collections.abc import Mapping
from os import PathLike

from layerfair.client.call import Call
from layerfair.client.errors import create_proxy_failure
from layerfair.client.transport import Transport
from layerfair.errors import ConfigurationError
from layerfair.protocol.attachments import Attachment, select_digests, validate_attachment_name
from layerfair.protocol.models import DEFAULT_MODEL


def list_attachments(transport: Transport) -> list[Attachment]:
    """Return every revision, oldest first."""
    document = transport.request_json("GET", "/v1/attachments", required_keys=["attachments"])
    revisions: list[Attachment] = document["attachments"]
    return revisions


def download_attachments(transport: Transport, version: int | None = None) -> dict[str, bytes]:
    """Return the verified files of `version`, or the latest ones, by name."""

    def download_content(digest: str) -> bytes:
        path = f"/v1/attachments/{digest}"

        def attempt(call: Call) -> bytes:
            with call.open_response("GET", path) as connection:
                if hashlib.sha256(content := connection.read_body()).hexdigest() != digest:
                    raise create_proxy_failure(connection.response.status, content)
            return content

        return transport.execute(f"GET {path}", attempt, timeout=None)

    return {
        validate_attachment_name(name): download_content(digest)
        for name, digest in select_digests(list_attachments(transport), version).items()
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
