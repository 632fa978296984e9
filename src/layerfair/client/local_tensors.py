"""The local tensors that belong to a release: those with which the member evaluated its candidate.

Local tensors keep adapting to the latest version, so the current ones may not fit an older release.
A winner's are kept after later releases, because an approval or a restore can still release it.
"""

import logging
import math
import re
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from layerfair.client.api import Client
from layerfair.client.releases import Candidate, Release
from layerfair.client.saved_weights import read_saved_weights, save_weights
from layerfair.client.state import lock_state
from layerfair.client.state_import import CANDIDATE_LOCK_NAME
from layerfair.client.version_tensors import find_version_tensors
from layerfair.errors import ConfigurationError
from layerfair.tensors import Weights

logger = logging.getLogger("layerfair.client")

_FORMAT_VERSION = "1"
_RECENT_CANDIDATE_COUNT = 2
# At the default settings, the count covers over a month of releases.
_MAX_WINNER_COUNT, _MAX_WINNER_BYTES = 500, 1 << 30
_PROMOTION_REASON = re.compile(r"an administrator promoted release (\d+) of model ([^\s,]+)")


def save_candidate_tensors(
    client: Client, candidate: Candidate, local_weights: Mapping[str, NDArray[Any]]
) -> None:
    if local_weights:
        directory = client.transport.state_directory
        with lock_state(directory / CANDIDATE_LOCK_NAME):
            path = directory / f"local-candidate-{candidate.number}-{candidate.digest}.safetensors"
            save_weights(path, local_weights, _FORMAT_VERSION, {})


def delete_unused_tensors(client: Client) -> None:
    """Delete the files of older candidates that did not win, and of the oldest winners."""
    directory = client.transport.state_directory
    for path in _list_paths(directory, "candidate")[:-_RECENT_CANDIDATE_COUNT]:
        report = client.get_candidate_report(_get_candidate_number(path))
        with lock_state(directory / CANDIDATE_LOCK_NAME):
            if report is None or report["outcome"] == "won":  # Old reports expire.
                path.replace(path.with_name(path.name.replace("candidate", "winner")))
            else:
                path.unlink()
    total_bytes, excess_paths = 0, []
    for index, path in enumerate(reversed(_list_paths(directory, "winner"))):
        total_bytes += path.stat().st_size
        if index >= _MAX_WINNER_COUNT or total_bytes > _MAX_WINNER_BYTES:
            excess_paths.append(path)
    if not excess_paths:
        return
    # In this order, an approval between the two requests leaves the candidate in one of them.
    recommended_number = client.get_status()["releases"]["recommended_candidate"]
    release = client.get_release_report() or {}
    with lock_state(directory / CANDIDATE_LOCK_NAME):
        for path in excess_paths:
            is_recommended = _get_candidate_number(path) == recommended_number
            if not (is_recommended or (release and _is_source_of(path, release))):
                path.unlink()


def find_release_tensors(
    client: Client, release: Release, names: Collection[str], timeout: float | None = None
) -> Weights | None:
    """Return the tensors with these `names` with which the member evaluated `release`, if saved."""
    if not names or not (report := client.get_release_report(release.number, timeout)):
        return None
    directory, lock_timeout = client.transport.state_directory, timeout or math.inf
    if report["candidate_number"] is None:
        evaluated = find_version_tensors(directory, release.version, release.digest, lock_timeout)
        if evaluated and evaluated.keys() == set(names):
            return evaluated
    with lock_state(directory / CANDIDATE_LOCK_NAME, lock_timeout):
        if paths := [path for path in _list_paths(directory, "*") if _is_source_of(path, report)]:
            saved = read_saved_weights(paths[-1], _FORMAT_VERSION)[0]
            if saved.keys() == set(names):
                return {name: array.copy() for name, array in saved.items()}
    if report["own_result"]:
        logger.warning(
            "the local tensors with which this member evaluated release %d are not saved in %s, so "
            "it gets the latest ones, and its scores may differ from its report's",
            release.number,
            directory,
        )
    return None


def check_promoted_release(client: Client, release: Release, timeout: float | None) -> None:
    """Raise if `release` was a challenger's, for which this model has no local tensors."""
    report = client.get_release_report(release.number, timeout) or {}
    reports = [report]
    if report.get("candidate_number") is None:  # A restore or a command can repeat the weights.
        reports += client.transport.request_json("GET", "/v1/releases", timeout=timeout)["releases"]
    reasons = [item.get("reason") or "" for item in reports if item.get("digest") == release.digest]
    if match := next(filter(None, map(_PROMOTION_REASON.match, reasons)), None):
        raise ConfigurationError(
            f"release {release.number} was promoted from release {match[1]} of model {match[2]}, "
            "and the local tensors of this model were trained for other weights. Load that release "
            f"with model_name={match[2]!r}, or wait for this model's next release"
        )


def _is_source_of(path: Path, release_report: Mapping[str, Any]) -> bool:
    """Candidates can share a digest. A release of a version has no candidate number."""
    has_number = release_report["candidate_number"] in (None, _get_candidate_number(path))
    return has_number and path.stem.endswith(release_report["digest"])


def _get_candidate_number(path: Path) -> int:
    return int(path.name.split("-")[2])


def _list_paths(directory: Path, kind_pattern: str) -> list[Path]:
    """Return the files in order of candidate number."""
    paths = directory.glob(f"local-{kind_pattern}-*-*.safetensors")
    return sorted(paths, key=_get_candidate_number)
