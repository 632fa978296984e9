"""Choose the servers of a job. Near its close, a large round keeps those that it has.

Changing them moves tiles, sketches and Gram matrices. Measurements: journal/round-servers.md.
"""

import time
from collections.abc import Sequence
from dataclasses import dataclass

from layerfair.compute.row_objects import get_row_encoding, get_row_size
from layerfair.rpc import PeerTable
from layerfair.rpc.roles import Roles
from layerfair.tensors import ModelSchema

# Of all rows on one server. Moving less takes about as long as confirming that a server is slow.
_MIN_RETAINED_BYTES = 256 << 20
# With this much time until the close, the open round's passes complete a change of servers.
_MIN_CHANGE_SECONDS = 120.0
# The rate at which the others take over one server's rows. Waiting for a slow owner for as long as
# that takes costs at most twice as much as the better choice.
_TAKEOVER_BYTES_PER_SECOND = 150e6


@dataclass
class RoundServers:
    """The servers that hold state of the round. A failure or a publication clears the record."""

    _server_indexes: tuple[int, ...] = ()
    _owner_indexes: tuple[int, ...] = ()
    _changeable_until: float = 0.0
    _takeover_seconds: float = 0.0
    _delay_seconds: float = 0.0
    """For how long the closed round has had a slow owner."""

    def schedule_close(self, remaining_seconds: float) -> None:
        """State that the open round lasts for at least `remaining_seconds`."""
        self._changeable_until = time.monotonic() + remaining_seconds - _MIN_CHANGE_SECONDS

    def record_job(
        self,
        schema: ModelSchema,
        row_ids: Sequence[str],
        server_indexes: tuple[int, ...],
        owner_indexes: tuple[int, ...],
    ) -> None:
        byte_count = sum(get_row_size(schema, get_row_encoding(i) or "float32") for i in row_ids)
        if byte_count >= _MIN_RETAINED_BYTES * len(owner_indexes):
            self._server_indexes, self._owner_indexes = server_indexes, owner_indexes
            self._takeover_seconds = byte_count / len(owner_indexes) / _TAKEOVER_BYTES_PER_SECOND

    def record_delay(self, roles: Roles, seconds: float) -> None:
        """Count `seconds` of an attempt at the closed round, if one of its owners is slow."""
        if roles.slow_server_indexes.intersection(self._owner_indexes).difference(
            roles.participant_indexes
        ):
            self._delay_seconds += seconds

    def clear_record(self) -> None:
        self._server_indexes = self._owner_indexes = ()
        self._delay_seconds = 0.0

    def list_eligible(self, table: PeerTable, roles: Roles) -> set[int]:
        """Return the participants, and the round's owners whose CPU, disk or workers lag.

        The stages' hedge time and the duration of a takeover bound the wait for those. Writes omit
        them, so they may lack rows.
        """
        if self._delay_seconds > table.scale_timeout(self._takeover_seconds):
            return {*roles.participant_indexes}
        return {*roles.participant_indexes} | {
            index
            for index in roles.slow_server_indexes.intersection(self._owner_indexes)
            if table.get_health(index).is_complete
        }

    def select_servers(
        self, table: PeerTable, roles: Roles, own_index: int
    ) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return the next job's servers, and those of them that read rows."""
        eligible = self.list_eligible(table, roles)
        servers = tuple(filter(eligible.__contains__, self._server_indexes))
        is_changeable = time.monotonic() < self._changeable_until
        owner_count = len(eligible.intersection(self._owner_indexes))
        if is_changeable or own_index not in servers or owner_count < table.majority_count:
            servers = roles.participant_indexes
        # A server takes its tiles back once it has repaired them. That moves no data, whereas
        # the others would have to fetch and save those of every further row.
        complete = tuple(index for index in servers if table.get_health(index).is_complete)
        return servers, complete if len(complete) >= table.majority_count else servers
