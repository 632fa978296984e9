"""An archive segment is a sequence of frames, one per round, so segments merge by concatenation."""

import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from layerfair._support.serialization import decode_json, encode_json
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import CommittedRound

_FRAME_HEADER = struct.Struct("<QI")  # Round number, then the length of the compressed JSON.


@dataclass(frozen=True)
class ArchivedRound:
    committed: CommittedRound
    fates: tuple[UpdateOutcome, ...]
    """The outcomes of the round's updates, under the name that format version 1 stored."""
    format_version: Literal[1, 2] = 2


def encode_frame(archived: ArchivedRound) -> bytes:
    compressed = zlib.compress(encode_json(archived))
    return _FRAME_HEADER.pack(archived.committed.record.number, len(compressed)) + compressed


def decode_frames(segment: bytes, after_round: int) -> Iterator[ArchivedRound]:
    offset = 0
    while offset < len(segment):
        number, length = _FRAME_HEADER.unpack_from(segment, offset)
        offset += _FRAME_HEADER.size + length
        if number > after_round:
            yield decode_json(ArchivedRound, zlib.decompress(segment[offset - length : offset]))
