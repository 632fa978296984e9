"""Checks that no acknowledged update was lost or applied twice."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

from layerfair.client import Receipt
from layerfair.errors import LayerfairError


def audit_updates(
    receipts: Mapping[tuple[str, str], Receipt | None], reports: Iterable[Mapping[str, Any]]
) -> Counter[str]:
    """Count the final states, or raise LayerfairError if the reports contradict `receipts`.

    `receipts` has an entry for the (member ID, update ID) of every acknowledged update.
    """
    rounds_by_update = defaultdict(list)
    for report in reports:
        for update in report["updates"]:
            key = (update["member_id"], update["update_id"])
            rounds_by_update[key].append(report["round_number"])
    states: Counter[str] = Counter()
    for key in sorted({*receipts, *rounds_by_update}):
        receipt, round_numbers = receipts.get(key), rounds_by_update[key]
        if receipt and receipt.state == "committed" and round_numbers == [receipt.round_number]:
            states["committed"] += 1
        elif receipt and receipt.state == "rejected" and receipt.reason and not round_numbers:
            states["rejected"] += 1
        else:
            raise LayerfairError(
                f"update {key[1]!r} of {key[0]} is in rounds {round_numbers} with receipt "
                f"{receipt}; expected exactly one committed round or an explicit rejection"
            )
    return states
