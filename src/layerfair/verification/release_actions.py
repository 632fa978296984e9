"""A simulated member's requests for releases and candidates."""

import random
from dataclasses import dataclass

from layerfair.protocol.release_headers import CandidateNotice
from layerfair.verification.client_session import ClientSession
from layerfair.verification.content import create_pair
from layerfair.verification.history import RELEASE_KINDS, ReleaseKind
from layerfair.verification.http_session import HttpSession


@dataclass
class ReleaseActions:
    """`admin_session` reads the whole reports. It is None if the member can do so itself."""

    session: HttpSession | ClientSession
    admin_session: HttpSession | None
    generator: random.Random
    _notice: CandidateNotice | None = None
    _has_unread_reports: bool = False

    def compare_candidate(self) -> None:
        """Download the pending candidate and the release, and usually evaluate them at once."""
        if (notice := self.session.fetch_candidate()) is None:
            return
        self._notice, pair = notice, create_pair(self.session.member_id, notice)
        self._has_unread_reports = True
        if isinstance(self.session, HttpSession) and self.generator.random() < 0.1:
            name = self.generator.choice(sorted(pair))
            self.session.submit_pair(notice, pair | {name: pair[name] | {"digest": "0" * 64}})
        if self.generator.random() < 0.9:
            self.session.submit_pair(notice, pair)

    def submit_other_pair(self) -> None:
        """Send other values for the last candidate, which may be evaluated or closed by now."""
        if notice := self._notice:
            self.session.submit_pair(notice, create_pair(self.session.member_id, notice, variant=1))

    def read_new_reports(self) -> None:
        """Read the reports once for each candidate, which follows its predecessor's decision."""
        if self._has_unread_reports:
            self._has_unread_reports = False
            for kind in RELEASE_KINDS:
                self._read_report(kind)

    def _read_report(self, kind: ReleaseKind) -> None:
        """Read the latest report or an earlier one, whole and as the member."""
        session = self.admin_session or self.session
        if (event := session.get_release_report(kind, None)).status != 200:
            return
        latest = event.response["number"]
        if (number := self.generator.choice([latest, self.generator.randint(1, latest)])) != latest:
            session.get_release_report(kind, number)
        if self.admin_session:
            self.session.get_release_report(kind, number, "anonymous_")
