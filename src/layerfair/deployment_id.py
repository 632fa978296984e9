"""The ID that separates a deployment from its predecessors and successors.

They share the authority, the server names and the schema. The ID is derived from a file that every
server directory has, so an empty disk and a replacement machine know it too.
"""

import hashlib
import json

from layerfair._support.serialization import decode_stored_json
from layerfair.config import ServerConfig


def read_deployment_id(config: ServerConfig) -> str:
    """Return the digest of `bootstrap.json`, to which `init`, restore and move add random data."""
    content = decode_stored_json(object, config.bootstrap_path.read_bytes(), config.bootstrap_path)
    return hashlib.sha256(json.dumps(content, sort_keys=True).encode()).hexdigest()[:32]
