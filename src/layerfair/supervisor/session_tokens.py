"""Lets a peer prove that it has not contacted this process since its clean stop.

A peer starts a new session with its process, and after each check of its disk. See `clean_stop`.
"""

import secrets
from collections.abc import Collection
from typing import NamedTuple


class Session(NamedTuple):
    server_name: str
    session_id: str


class SessionTokens(NamedTuple):
    current: str | None = None
    previous: str | None = None
    """Of the same peer's session that made the last request before this session."""


def create_session(server_name: str) -> Session:
    return Session(server_name, secrets.token_hex(16))


class TokenIssuer:
    """Stores nothing, so the end of this process invalidates its tokens."""

    def __init__(self) -> None:
        self._sessions: dict[str, tuple[Session, SessionTokens]] = {}
        self._witness_names: dict[str, Collection[str]] = {}

    def issue_tokens(self, session: Session, witness_names: Collection[str] = ()) -> SessionTokens:
        """A delayed request of an ended session gets a new token, so it restores no old one.

        `witness_names` is empty unless the peer is stopping.
        """
        self._witness_names[session.server_name] = witness_names
        latest_session, tokens = self._sessions.get(session.server_name, (None, SessionTokens()))
        if session != latest_session:
            tokens = SessionTokens(secrets.token_hex(16), tokens.current)
            self._sessions[session.server_name] = session, tokens
        return tokens

    def list_replaced_names(self, voter_name: str) -> list[str]:
        """Return the stopped peers that `voter_name` replaces in the majority."""
        return [
            name
            for name, witness_names in self._witness_names.items()
            if witness_names and voter_name not in (name, *witness_names) and name in self._sessions
        ]

    def revoke_tokens(self, voter_name: str) -> list[str]:
        """Return the tokens of `list_replaced_names`."""
        names = self.list_replaced_names(voter_name)
        return [token for name in names if (token := self._sessions.pop(name)[1].current)]
