"""The headers with which two servers verify, in every request, that they may work together."""

from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace

from layerfair._support.serialization import decode_stored_json, encode_json
from layerfair.config import ServerConfig
from layerfair.deployment_identity import (
    DeploymentIdentity,
    build_server_identity,
    describe_differences,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.models import DEFAULT_MODEL

# Returns a server's stored identity to any peer of its deployment, even one that does not match.
IDENTITY_PATH = "/identity"
# The body of a response with this status names the difference between the two servers.
MISMATCH_STATUS = 421
_IDENTITY_HEADER = "Layerfair-Deployment"
_SCHEMA_HEADER = "Layerfair-Schema-Version"
_RECIPIENT_HEADER = "Layerfair-Recipient"
_MODEL_HEADER = "Layerfair-Model"


def parse_model_header(headers: Mapping[str, str]) -> tuple[str, int]:
    """Return the model and schema version of a stage. The latter is 0 for the default model."""
    model_name, _, schema_version = headers.get(_MODEL_HEADER, f"{DEFAULT_MODEL} 0").partition(" ")
    return model_name, int(schema_version)


class Handshake:
    """Only the stages of a round have a `schema_version`. Other requests suit every schema."""

    def __init__(
        self, config: ServerConfig, schema_version: int | None, model_name: str = DEFAULT_MODEL
    ) -> None:
        self._model_headers = {}
        if model_name != DEFAULT_MODEL:  # The recipient selects that model's state by both values.
            self._model_headers = {_MODEL_HEADER: f"{model_name} {schema_version}"}
            schema_version = None
        self._schema_version = "" if schema_version is None else str(schema_version)
        self._server_name = config.address.name
        self._identity = build_server_identity(config)
        self.response_headers = {_IDENTITY_HEADER: encode_json(self._identity).decode()}

    def build_request_headers(self, recipient_name: str) -> dict[str, str]:
        return self.response_headers | {
            _RECIPIENT_HEADER: recipient_name,
            _SCHEMA_HEADER: self._schema_version,
            **self._model_headers,
        }

    def is_foreign(self, headers: Mapping[str, str]) -> bool:
        """Return whether the peer has another deployment ID."""
        with suppress(ConfigurationError):
            encoded = headers.get(_IDENTITY_HEADER, "").encode()
            peer_id = decode_stored_json(DeploymentIdentity, encoded, "a peer").deployment_id
            return peer_id not in (None, self._identity.deployment_id)
        return False

    def describe_mismatch(self, headers: Mapping[str, str], peer_name: str) -> str:
        """Return why a peer's request or response is refused, or an empty string."""
        if (recipient := headers.get(_RECIPIENT_HEADER, self._server_name)) != self._server_name:
            return f"the address that {peer_name} has for {recipient} reaches {self._server_name}"
        if (version := headers.get(_SCHEMA_HEADER)) and version != self._schema_version:
            return (
                f"the schema is that of version {version} for {peer_name}, "
                f"but of version {self._schema_version} for {self._server_name}"
            )
        if (encoded := headers.get(_IDENTITY_HEADER)) == self.response_headers[_IDENTITY_HEADER]:
            return ""
        try:
            identity = (
                decode_stored_json(DeploymentIdentity, encoded.encode(), peer_name)
                if encoded
                else replace(self._identity, protocol_version=1)  # It had no such header.
            )
        except ConfigurationError as error:
            return str(error)
        return describe_differences(identity, peer_name, self._identity, self._server_name)
