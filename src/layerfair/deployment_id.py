"""The ID that separates a deployment from its predecessors and successors.

They share the authority, the server names and the schema. The ID is derived from a file that every
server directory has, so an empty disk and a replacement machine know it too.
"""

import hashlib
import json
import secrets
import sys
from typing import Any

from layerfair._support.files import replace_file, sync_path
from layerfair._support.serialization import decode_stored_json
from layerfair.config import ServerConfig


def _read_bootstrap_file(config: ServerConfig) -> dict[str, Any]:
    path = config.bootstrap_path
    return decode_stored_json(dict[str, Any], path.read_bytes(), path)


def _get_deployment_id(content: dict[str, Any]) -> str:
    digest = hashlib.sha256(json.dumps(content, sort_keys=True).encode()).hexdigest()[:32]
    return str(content.get("deployment_id") or digest)


def read_deployment_id(config: ServerConfig) -> str:
    """Return the digest of `bootstrap.json`, to which `init`, restore and move add random data."""
    return _get_deployment_id(_read_bootstrap_file(config))


def remove_initial_members(config: ServerConfig) -> None:
    """Replace the members in `bootstrap.json` by its digest. The metadata must have loaded them."""
    if (content := _read_bootstrap_file(config)).get("members"):
        content |= {"members": {}, "deployment_id": _get_deployment_id(content)}
        # The server and the operator's commands can do this at once.
        path = config.bootstrap_path.with_name(f".bootstrap-{secrets.token_hex(8)}")
        replace_file(path, json.dumps(content, indent=1).encode(), 0o644, inherits_owner=True)
        path.replace(config.bootstrap_path)
        sync_path(config.bootstrap_path if sys.platform == "win32" else path.parent)
