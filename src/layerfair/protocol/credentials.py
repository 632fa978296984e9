"""The names and roles of credentials that belong to no member."""

from typing import Literal

CredentialRole = Literal["administrator", "auditor", "metrics"]
CREDENTIAL_NAME_PATTERN = r"^[a-z0-9][a-z0-9_.@-]{0,63}$"
# The name of the credential that `layerfair init` writes.
INITIAL_CREDENTIAL_NAME = "admin"
