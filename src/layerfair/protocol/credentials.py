"""The names and roles of credentials that belong to no member, and the redaction of all."""

import re
from typing import Literal

CredentialRole = Literal["administrator", "auditor", "metrics", "worker"]
CREDENTIAL_NAME_PATTERN = r"^[a-z0-9][a-z0-9_.@-]{0,63}$"
# The name of the credential that `layerfair init` writes.
INITIAL_CREDENTIAL_NAME = "admin"
# A message may quote only the start of a credential. The 19 missing characters have 114 bits.
_CREDENTIAL = re.compile(r"lf_[A-Za-z0-9_-]{24,43}")


def redact_credentials(text: str) -> str:
    """A client can put its credential anywhere, such as in a path that an error quotes."""
    return _CREDENTIAL.sub("lf_[redacted]", text)
