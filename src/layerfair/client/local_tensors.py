"""The local tensors that belong to a release: those with which the member evaluated its candidate.

Local tensors keep adapting to the latest version, so the current ones may not fit an older release.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from layerfair.client.releases import Candidate
from layerfair.client.saved_weights import read_saved_weights, save_weights
from layerfair.client.state import lock_file
from layerfair.tensors import Weights

_FORMAT_VERSION = "1"
_LOCK_NAME = "local-candidate.lock"
# An administrator may approve a candidate after the next one has been evaluated.
_RECENT_CANDIDATE_COUNT = 2


def save_candidate_tensors(
    directory: Path, candidate: Candidate, local_weights: Mapping[str, NDArray[Any]]
) -> None:
    """Save `local_weights`, and keep only those of the release and of the latest candidates."""
    if not local_weights:
        return
    with lock_file(directory / _LOCK_NAME):
        path = directory / f"local-candidate-{candidate.number}-{candidate.digest}.safetensors"
        save_weights(path, local_weights, _FORMAT_VERSION, {})
        release_paths = (
            _list_paths(directory, candidate.release.digest) if candidate.release else []
        )
        for path in _list_paths(directory, "*")[:-_RECENT_CANDIDATE_COUNT]:
            if path not in release_paths[:1]:
                path.unlink()


def find_release_tensors(
    directory: Path, digest: str, current: Mapping[str, NDArray[Any]]
) -> Weights | None:
    """Return the tensors saved for `digest`, if they have the names and shapes of `current`."""
    if not current:
        return None
    with lock_file(directory / _LOCK_NAME):
        if not (paths := _list_paths(directory, digest)):
            return None
        saved = {n: a.copy() for n, a in read_saved_weights(paths[0], _FORMAT_VERSION)[0].items()}
    has_layout = {n: a.shape for n, a in saved.items()} == {n: a.shape for n, a in current.items()}
    return saved if has_layout else None


def _list_paths(directory: Path, digest_pattern: str) -> list[Path]:
    """Return the files in order of candidate number."""
    paths = directory.glob(f"local-candidate-*-{digest_pattern}.safetensors")
    return sorted(paths, key=lambda path: int(path.name.split("-")[2]))
