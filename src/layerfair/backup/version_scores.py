"""The last known scores of a version, from a backup's metadata and archive segments."""

from collections.abc import Callable, Sequence

from layerfair.archive.frames import decode_content, is_round_lost, split_frames
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.last_known import (
    LastKnown,
    ScoreLineage,
    apply_evaluations,
    collect_last_known,
)
from layerfair.rounds.records import (
    Archive,
    CommittedRound,
    Published,
    get_archive,
    get_record,
    list_evaluations,
)
from layerfair.storage.layout import ObjectReference

SegmentReader = Callable[[ObjectReference], bytes | None]
"""Returns None for a segment that was lost before the backup."""


def collect_version_scores(
    snapshot: Snapshot, read_segment: SegmentReader, version: int
) -> LastKnown:
    """Return the scores of `version` and its ancestors, as `read_last_known` does on a server."""
    published, archive = get_record(snapshot, keys.PUBLISHED, Published), get_archive(snapshot)
    if (number := _find_round_number(archive, read_segment, version)) == published.version:
        evaluations = list_evaluations(snapshot, number)
        return apply_evaluations(collect_last_known(snapshot, published), evaluations)
    source = _read_rounds(archive, read_segment, [number]).get(number)
    lineage = ScoreLineage(snapshot, published, source, last_version=number)
    archived = _read_rounds(archive, read_segment, lineage.list_archived_versions(snapshot))
    return lineage.collect_scores(snapshot, archived).last_known


def _find_round_number(archive: Archive, read_segment: SegmentReader, version: int) -> int:
    """Return the number that an earlier restore gave the round of `version`, or else `version`."""
    number = max(version, archive.watermark + 1)
    for segment in archive.segments:
        if segment.last_round >= version:
            if (content := read_segment(segment.reference)) is None:
                return version
            if frames := split_frames(content, version - 1):
                number = min(frames)
                break
    is_lost = any(first <= number and version <= last for first, last in archive.lost_rounds)
    return version if is_lost or version == 0 else number


def _read_rounds(
    archive: Archive, read_segment: SegmentReader, numbers: Sequence[int]
) -> dict[int, CommittedRound]:
    rounds, previous_round = {}, 0
    for segment in archive.segments:
        if held := [n for n in numbers if previous_round < n <= segment.last_round]:
            frames = split_frames(read_segment(segment.reference) or b"", min(held) - 1)
            for number in frames.keys() & held:
                if not is_round_lost(archive, number):
                    rounds[number] = decode_content(frames[number]).committed
        previous_round = segment.last_round
    return rounds
