"""The headers that identify a release and announce a candidate. Members load no pydantic."""

from collections.abc import Callable
from dataclasses import dataclass

RELEASE_HEADER = "Layerfair-Release"
RELEASE_DIGEST_HEADER = "Layerfair-Release-Digest"
CANDIDATE_HEADER = "Layerfair-Candidate"
CANDIDATE_DIGEST_HEADER = "Layerfair-Candidate-Digest"


@dataclass(frozen=True)
class CandidateNotice:
    """A candidate that awaits the caller's evaluation, and the release to compare it with."""

    number: int
    digest: str
    release_number: int | None = None
    """None if there is no release with the candidate's tensors."""
    release_digest: str | None = None

    def encode_headers(self) -> dict[str, str]:
        values = {
            CANDIDATE_HEADER: self.number,
            CANDIDATE_DIGEST_HEADER: self.digest,
            RELEASE_HEADER: self.release_number,
            RELEASE_DIGEST_HEADER: self.release_digest,
        }
        return {name: str(value) for name, value in values.items() if value is not None}


def parse_candidate_notice(get_header: Callable[[str], str | None]) -> CandidateNotice | None:
    """Return the notice in the headers of a response to `GET /v1/model`, if there is one."""
    number, digest = get_header(CANDIDATE_HEADER), get_header(CANDIDATE_DIGEST_HEADER)
    if number is None or digest is None:
        return None
    release_number = get_header(RELEASE_HEADER)
    return CandidateNotice(
        int(number),
        digest,
        None if release_number is None else int(release_number),
        get_header(RELEASE_DIGEST_HEADER),
    )
