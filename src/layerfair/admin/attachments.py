"""Change the files that travel with the model."""

from collections.abc import Mapping

from layerfair.admin.session import AdminSession
from layerfair.client.attachments import list_attachments
from layerfair.errors import ConfigurationError
from layerfair.protocol.attachments import MAX_ATTACHMENT_BYTES, validate_attachment_name


def add_attachments(session: AdminSession, contents: Mapping[str, bytes]) -> dict[str, int]:
    """Attach or replace the files with these names, and return each one's first version."""
    for name, content in contents.items():
        validate_attachment_name(name)
        if not isinstance(content, bytes):
            raise ConfigurationError(f"{name} must be bytes, received {type(content).__name__}")
        if not 0 < len(content) <= MAX_ATTACHMENT_BYTES:
            raise ConfigurationError(
                f"{name} has {len(content)} bytes, expected 1 to {MAX_ATTACHMENT_BYTES}"
            )
    for name, content in contents.items():
        with session.start_action() as request_id:
            target = f"/v1/admin/attachments/{name}?request_id={request_id}"
            session.transport.send_change("PUT", target, content)
    revisions = list_attachments(session.transport)
    return {item["name"]: item["first_version"] for item in revisions if item["name"] in contents}


def remove_attachment(session: AdminSession, name: str) -> None:
    session.apply("DELETE", f"/v1/admin/attachments/{validate_attachment_name(name)}")
