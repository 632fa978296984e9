"""Checksums of metadata values. Neither etcd nor SQLite verifies the pages of its database."""

from xxhash import xxh3_64_digest, xxh3_64_intdigest

from layerfair.errors import UnavailableError

# A value without a checksum is UTF-8, which has none of these bytes. One intact byte therefore
# identifies the prefix, and a damaged prefix does not pass for such a value.
_PREFIX = b"\xfc\xfd\xfe\xfb"
_HEADER_BYTES = len(_PREFIX) + 8


class CorruptValueError(UnavailableError):
    """The local database has another key or value than the one that was written."""

    def __init__(self, key: str) -> None:
        super().__init__(key)
        self.key = key

    def __str__(self) -> str:
        # Members can receive this message, and the rest of a key can name another member.
        return f"a value under {self.key.partition('/')[0]!r} is corrupt in this server's metadata"


def _build_header(key: bytes, value: bytes) -> bytes:
    return _PREFIX + xxh3_64_digest(value, xxh3_64_intdigest(key))


def add_checksum(key: str, value: bytes) -> bytes:
    return _build_header(key.encode(), value) + value


def verify_entry(key: bytes, stored: bytes) -> tuple[str, bytes]:
    """Return the key and the value without its checksum, or raise CorruptValueError."""
    value = stored
    if stored.startswith(_PREFIX) or (
        not stored[: len(_PREFIX)].isascii() and any(map(int.__eq__, _PREFIX, stored))
    ):
        value = stored[_HEADER_BYTES:]
        if stored[:_HEADER_BYTES] != _build_header(key, value):
            raise CorruptValueError(key.decode(errors="replace"))
    try:
        return key.decode(), value
    except UnicodeDecodeError:
        raise CorruptValueError(key.decode(errors="replace")) from None
