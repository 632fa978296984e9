"""Count a member loop's updates toward its `round_count`."""

import logging

from layerfair.client.api import Client
from layerfair.protocol.receipts import Receipt

logger = logging.getLogger("layerfair.client")


class UpdateCounter:
    """Counts the updates that are in a version, and those that spent a privacy budget."""

    def __init__(self, client: Client, round_count: int | None) -> None:
        self._client, self._round_count = client, round_count
        self._count, self._last_round_number = 0, 0
        self._unconfirmed_receipt: Receipt | None = None

    def add_update(self, receipt: Receipt | None, is_budget_spent: bool) -> None:
        """Record an update that was sent. `receipt` is None if it was refused."""
        if self._round_count is None:
            return
        is_admitted = receipt is not None and receipt.state != "rejected"
        self._count += is_admitted or is_budget_spent
        if receipt and is_admitted:
            self._last_round_number = receipt.round_number
            self._unconfirmed_receipt = None if is_budget_spent else receipt

    def has_pending_update(self, version: int) -> bool:
        """Return whether the last counted update's round follows `version`."""
        return version < self._last_round_number

    def remove_rejected_updates(self, version: int) -> None:
        """Once `version` has published the last update's round, check that it was applied."""
        if not self._unconfirmed_receipt or self.has_pending_update(version):
            return
        update_id, self._unconfirmed_receipt = self._unconfirmed_receipt.update_id, None
        receipt = self._client.get_receipt(update_id)
        if receipt is None or receipt.state == "rejected":
            self._count -= 1
            reason = receipt.reason if receipt else "a backup was restored"
            logger.warning("update %s does not count toward round_count: %s", update_id, reason)

    def is_complete(self, version: int) -> bool:
        return self._count == self._round_count and not self.has_pending_update(version)
