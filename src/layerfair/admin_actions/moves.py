"""The transactions of a move, in the old deployment.

    copying -> sealed -> activated
       '---------'-----> abandoned

Each compares the move's record, so activating and abandoning exclude each other. Each has a fixed
request ID, so a delayed or repeated request cannot restart an abandoned move.
"""

from collections.abc import Sequence
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import Action, Change
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.moves import Move, MoveState
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revisions

_SERIALS_KEY = "cluster/new-serials"  # A list, of the certificates of the move in progress
_ACTION_NAMES: dict[MoveState, str] = {
    "copying": "move.prepare",
    "sealed": "move.seal",
    "activated": "move.activate",
    "abandoned": "move.abandon",
}


def get_request_id(move: Move) -> str:
    return f"{move.move_id}-{move.state}"


def list_abandoned_serials(snapshot: Snapshot) -> list[str]:
    return find_record(snapshot, keys.ABANDONED_SERIALS, list[str]) or []


def change_move(requested: Move, serials: Sequence[str] = ()) -> Action:
    """Take the move to the requested state, if its current state precedes that one.

    The `serials` of the request that starts it are revoked if it is abandoned.
    """

    def plan_change(snapshot: Snapshot) -> Change | None:
        current = find_record(snapshot, keys.MOVE, Move)
        if current and current.move_id != requested.move_id:
            raise RequestError(
                "conflict",
                f"a move to {', '.join(current.server_urls)} is in progress; "
                "run `layerfair move finish` with its directory, or `layerfair move abandon`",
            )
        move = replace(current or requested, state=requested.state)
        revisions = get_revisions(snapshot, keys.MOVE, keys.REPLACEMENT)
        match current.state if current else None, requested.state:
            case None, "copying":
                puts = {keys.MOVE: encode_json(move), _SERIALS_KEY: encode_json(list(serials))}
                transaction = Transaction(revisions, puts)
            case "sealed", "activated":
                transaction = Transaction(revisions, {keys.MOVE: encode_json(move)})
            case "copying", "sealed":
                if snapshot.get(keys.REPLACEMENT):  # No snapshot can be taken meanwhile.
                    raise UnavailableError("the model is being replaced")
                transaction = Transaction(revisions, {keys.MOVE: encode_json(move), keys.SEAL: b""})
            case "copying" | "sealed", "abandoned":
                hold_key = keys.build_key(keys.HOLDS, move.move_id)
                revoked = list_abandoned_serials(snapshot)
                revoked += find_record(snapshot, _SERIALS_KEY, list[str]) or ()
                puts = {keys.ABANDONED_SERIALS: encode_json(revoked)}
                deletes = [keys.MOVE, keys.SEAL, hold_key, _SERIALS_KEY]
                transaction = Transaction(revisions, puts, deletes)
            case _:
                return None
        return Change(transaction, {"server_urls": move.server_urls})

    name = _ACTION_NAMES[requested.state]
    ranges = [keys.MOVE, keys.REPLACEMENT, keys.ABANDONED_SERIALS, _SERIALS_KEY]
    return Action(name, requested.move_id, ranges, plan_change, has_fixed_request_id=True)


def check_outcome(requested_state: MoveState, move: Move) -> None:
    """Raise unless `move` is in `requested_state`, or has passed it on the way to activation."""
    if requested_state != move.state and (
        move.state == "abandoned" or requested_state in ("activated", "abandoned")
    ):
        advice = {
            "activated": "; if the new servers are not ready, run `layerfair move finish` again",
            "abandoned": "; `layerfair move prepare` starts another, in a new directory",
        }.get(move.state, "")
        raise RequestError(
            "conflict", f"the move is {move.state}, so it cannot become {requested_state}{advice}"
        )
