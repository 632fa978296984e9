"""One simulated member, which makes every kind of request that the API documents for members."""

import random
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import replace

from layerfair.protocol.encodings import BIT_COUNTS, DEFAULT_UPLOAD_ENCODING
from layerfair.verification.client_session import ClientSession
from layerfair.verification.content import (
    EXTREME_MAGNITUDES,
    Update,
    create_evaluation,
    draw_extreme_values,
)
from layerfair.verification.history import Document, Event, ReceivedModel
from layerfair.verification.http_session import HttpSession
from layerfair.verification.release_actions import ReleaseActions

_RETAINED_MODEL_COUNT = 12
_RETAINED_UPDATE_COUNT = 8
_RETRY_DELAY_SECONDS = 0.1
_MAX_ATTEMPT_COUNT = 12
_ENCODINGS = (DEFAULT_UPLOAD_ENCODING, *BIT_COUNTS)


def is_retryable(event: Event) -> bool:
    return not 200 <= event.status < 500 or event.status in (408, 429) or "offset" in event.code


class WorkloadMember:
    """`admin_session` reads the whole reports. It is None if the member can do so itself."""

    def __init__(
        self,
        session: HttpSession | ClientSession,
        admin_session: HttpSession | None,
        generator: random.Random,
        stop_event: threading.Event,
    ) -> None:
        self.session = session
        self.admin_session = admin_session
        self.update_ids: list[str] = []
        self.evaluated_versions: set[int] = set()
        self.acknowledgement_count = 0
        # Needs an HttpSession, because `Client` derives a delta from rounded trained weights.
        self.sends_extreme_values = False
        self._generator = generator
        self._releases = ReleaseActions(session, admin_session, generator)
        self._stop_event = stop_event
        self._models: deque[ReceivedModel] = deque(maxlen=_RETAINED_MODEL_COUNT)
        # Acknowledged updates: the newest, and a sample of all ages.
        self._last_update: Update | None = None
        self._old_updates: list[Update] = []

    @property
    def latest_version(self) -> int:
        return self._models[-1].version if self._models else 0

    def run_steady_uploads(self, interval: float) -> None:
        """Upload without a pause, so that a gap in acknowledgements is due to the servers."""
        while not self._stop_event.wait(interval):
            self.refresh_model()
            if self._models:
                self.submit_new_update()
            if self._generator.random() < 0.25:
                self.session.fetch_release()

    def run_random_actions(self, interval: float) -> None:
        choose = self._generator.choice
        weight_by_action: dict[Callable[[], object], float] = {
            self.submit_new_update: 10,
            lambda: self.submit_new_update(choose(self._models)): 2,
            lambda: self._repeat_update(self._last_update): 2,
            lambda: self._repeat_update(choose(self._old_updates or [None])): 2,
            self._submit_conflicting_update: 1,
            lambda: self.submit_new_update(is_valid=False): 0.5,
            lambda: self._evaluate_model(choose(self._models), variant=choose([0, 1])): 3,
            lambda: self.refresh_model(after_version=self.latest_version): 2,
            lambda: self.session.get_receipt(choose(self.update_ids[-3:] or ["unused"])): 3,
            lambda: self.session.get_receipt(choose(self.update_ids or ["unused"])): 1,
            self._read_report: 4,
            self.session.get_status: 1,
            self.session.fetch_release: 2,
            self._releases.submit_other_pair: 1,
            lambda: self._stop_event.wait(self._generator.uniform(5, 50) * interval): 0.5,
        }
        if isinstance(self.session, HttpSession):
            weight_by_action[self.session.resume_download] = 3
            weight_by_action[self._evaluate_with_wrong_digest] = 0.5
        actions, weights = list(weight_by_action), list(weight_by_action.values())
        while not self._stop_event.wait(self._generator.uniform(0, interval)):
            # Skipping some refreshes leaves versions that are evaluated late or never.
            if not self._models or self._generator.random() < 0.6:
                self.refresh_model()
            self._releases.read_new_reports()
            if self._models:
                self._generator.choices(actions, weights)[0]()

    def refresh_model(self, after_version: int | None = None) -> None:
        model = self.session.fetch_model(after_version)
        if model is None:
            return
        if is_new := not self._models or model.version != self.latest_version:
            self._models.append(model)
        if model.version not in self.evaluated_versions:
            self._evaluate_model(model)
        if is_new:
            self._releases.compare_candidate()

    def submit_new_update(self, base: ReceivedModel | None = None, is_valid: bool = True) -> None:
        base = base or self._models[-1]
        # All members use the same IDs, which the servers must scope to the member.
        update_id = f"update {len(self.update_ids)}/é"
        self.update_ids.append(update_id)
        choose = self._generator.choice
        update = Update(
            update_id,
            base,
            self._generator.getrandbits(48),
            self._create_evaluation(base),
            is_valid,
            choose(_ENCODINGS) if is_valid and base.quantized_names else "float32",
            choose(EXTREME_MAGNITUDES) if is_valid and self.sends_extreme_values else None,
        )
        for _ in range(_MAX_ATTEMPT_COUNT):
            event = self.session.submit_update(update)
            if not is_retryable(event) or self._stop_event.wait(_RETRY_DELAY_SECONDS):
                break
        if event.status == 200:
            self.acknowledgement_count += 1
            self.evaluated_versions.add(base.version)
            self._remember_update(update)

    def close(self) -> None:
        self.session.close()
        if self.admin_session:
            self.admin_session.close()

    def _create_evaluation(self, model: ReceivedModel, variant: int = 0) -> Document:
        extreme_values = draw_extreme_values(self._generator) if self.sends_extreme_values else {}
        return create_evaluation(self.session.member_id, model, variant) | extreme_values

    def _remember_update(self, update: Update) -> None:
        self._last_update = update
        if len(self._old_updates) < _RETAINED_UPDATE_COUNT:
            self._old_updates.append(update)
        # Reservoir sampling that keeps index 0, the oldest update.
        elif (
            0 < (index := self._generator.randrange(len(self.update_ids))) < len(self._old_updates)
        ):
            self._old_updates[index] = update

    def _repeat_update(self, update: Update | None) -> None:
        if update:
            self.session.submit_update(update)

    def _submit_conflicting_update(self) -> None:
        """Reuse an acknowledged ID with other values, or with another evaluation."""
        if not self._last_update:
            return
        update = self._generator.choice([self._last_update, *self._old_updates])
        other_evaluation = create_evaluation(self.session.member_id, update.base, variant=2)
        conflicts = [replace(update, evaluation=other_evaluation)]
        # Two seeds give the same values if the magnitude is zero or is lost to rounding.
        if (other := replace(update, seed=update.seed + 1)).has_other_values(update):
            conflicts.append(other)
        self.session.submit_update(self._generator.choice(conflicts))

    def _evaluate_model(self, model: ReceivedModel, variant: int = 0) -> None:
        evaluation = self._create_evaluation(model, variant)
        if self.session.submit_evaluation(model, evaluation).status == 204:
            self.evaluated_versions.add(model.version)

    def _evaluate_with_wrong_digest(self) -> None:
        oldest, newest = self._models[0], self._models[-1]
        if oldest.digest != newest.digest:
            evaluation = create_evaluation(self.session.member_id, oldest)
            self.session.submit_evaluation(newest, evaluation)

    def _read_report(self) -> None:
        latest = max(2, self.latest_version)
        round_numbers = [None, latest, latest - 1, self._generator.randint(1, latest)]
        session = self.admin_session or self.session
        event = session.get_report(self._generator.choice(round_numbers))
        if event.status != 200:
            return
        round_number, revision = event.response["round_number"], event.response["revision"]
        if revision > 1:
            session.get_report(round_number, self._generator.randint(1, revision))
        if self.admin_session:
            self.session.get_report(round_number, revision, "anonymous_report")
