"""What a request must state to resume an upload."""

import hashlib
from collections.abc import Iterable

OFFSET_HEADER = "Layerfair-Upload-Offset"
PREFIX_DIGEST_HEADER = "Layerfair-Upload-Prefix-Digest"


def build_resumption_headers(blocks: Iterable[bytes | memoryview], offset: int) -> dict[str, str]:
    """Return the headers of a request that omits the first `offset` bytes of the file `blocks`."""
    prefix_hash, remaining_size = hashlib.sha256(), offset
    for block in blocks:
        prefix_hash.update(block[:remaining_size])
        if (remaining_size := remaining_size - len(block)) <= 0:
            break
    return {OFFSET_HEADER: str(offset), PREFIX_DIGEST_HEADER: prefix_hash.hexdigest()}
