"""Distinguish a member's first start from the loss of its saved local tensors."""

import logging
from collections.abc import Collection
from contextlib import suppress
from os import PathLike

from layerfair.client import Client
from layerfair.errors import LayerfairError

logger = logging.getLogger("layerfair.client")

_REPORT_TIMEOUT_SECONDS = 10.0


def warn_of_lost_tensors(
    kit_directory: str | PathLike[str],
    state_directory: str | PathLike[str] | None,
    model_name: str,
    unsaved_names: Collection[str],
) -> None:
    """Log a warning, unless the latest report shows that the member has never taken part."""
    with Client(kit_directory, state_directory=state_directory, model_name=model_name) as client:
        with suppress(LayerfairError):
            report = client.get_report(timeout=_REPORT_TIMEOUT_SECONDS)
            entry = report["members"].get(client.member_id, {}) if report else {}
            if "state" not in entry and "last_known_version" not in entry:
                return
        logger.warning(
            "this member may have trained before, but its local tensors %.300s are not saved in "
            "%s, so they start again as a new member's do. To keep their training, stop, "
            "and restore local.safetensors there from a backup or pass the earlier "
            "state_directory; otherwise accuracy is low until they are trained again",
            sorted(unsaved_names),
            client.transport.state_directory,
        )
