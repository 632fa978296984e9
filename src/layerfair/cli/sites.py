"""Which sites a deployment cannot lose."""

from collections import Counter
from collections.abc import Sequence

from layerfair._support.quorum import get_majority_count


def list_site_warnings(servers: Sequence[tuple[str | None, bool]]) -> list[str]:
    """`servers` has each server's site, and whether it is up. None is a site that is not named."""
    up_counts = Counter(site for site, is_up in servers if is_up)
    majority_count = get_majority_count(len(servers))
    return [
        f"Losing the site {site} would stop the rounds: that leaves {remaining_count} of "
        f"{len(servers)} servers, and a majority is {majority_count}."
        for site, count in up_counts.items()
        if site is not None and (remaining_count := up_counts.total() - count) < majority_count
    ]
