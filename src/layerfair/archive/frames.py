"""An archive segment is a sequence of frames, one per round, so segments merge by concatenation."""

import re
import struct
import zlib
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

from pydantic_core import from_json

from layerfair._support.serialization import decode_json, encode_json
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import Archive, CommittedRound

_FRAME_HEADER = struct.Struct("<QI")  # Round number, then the length of the compressed JSON.
_ZLIB_HEADER = re.compile(b"\x78\x9c")  # Of the default compression level.


@dataclass(frozen=True)
class ArchivedRound:
    committed: CommittedRound
    fates: tuple[UpdateOutcome, ...]
    """The outcomes of the round's updates, under the name that format version 1 stored."""
    format_version: Literal[1, 2] = 2


def is_round_lost(archive: Archive, number: int) -> bool:
    """Return whether damage has destroyed the round's report. It may still have a frame."""
    return any(first <= number <= last for first, last in archive.lost_rounds)


def encode_frame(archived: ArchivedRound) -> bytes:
    return join_frames({archived.committed.record.number: zlib.compress(encode_json(archived))})


def join_frames(contents: Mapping[int, bytes]) -> bytes:
    return b"".join(
        _FRAME_HEADER.pack(number, len(content)) + content
        for number, content in sorted(contents.items())
    )


def find_intact_frames(damaged_segment: bytes, numbers: range) -> dict[int, bytes]:
    """Like `split_frames`, but search for the frames, and keep those with a valid zlib checksum."""
    contents = {}
    for match in _ZLIB_HEADER.finditer(damaged_segment, _FRAME_HEADER.size):
        start = match.start()
        number, length = _FRAME_HEADER.unpack_from(damaged_segment, start - _FRAME_HEADER.size)
        if number in numbers:
            with suppress(zlib.error):
                zlib.decompress(content := damaged_segment[start : start + length])
                contents[number] = content
    return contents


def split_frames(segment: bytes, after_round: int) -> dict[int, bytes]:
    """Return the compressed content of each frame after `after_round`, by round number."""
    offset, contents = 0, {}
    while offset < len(segment):
        number, length = _FRAME_HEADER.unpack_from(segment, offset)
        offset += _FRAME_HEADER.size + length
        if number > after_round:
            contents[number] = segment[offset - length : offset]
    return contents


def decode_content(content: bytes) -> ArchivedRound:
    return decode_json(ArchivedRound, zlib.decompress(content))


def decode_outcomes(content: bytes) -> tuple[UpdateOutcome, ...]:
    return decode_json(tuple[UpdateOutcome, ...], _extract_outcomes(content))


def list_update_ids(content: bytes) -> list[tuple[str, str]]:
    """Return the (member ID, update ID) pair of each outcome."""
    outcomes = from_json(_extract_outcomes(content))
    return [(outcome["member_id"], outcome["receipt"]["update_id"]) for outcome in outcomes]


def _extract_outcomes(content: bytes) -> bytes:
    """Return the JSON of `fates`, without parsing the much larger `committed` before it."""
    encoded, key = zlib.decompress(content), b',"fates":'
    # Quotes in strings are escaped, no later key has this name, and no later field is an array.
    return encoded[encoded.rindex(key) + len(key) : encoded.rindex(b"]") + 1]
