"""Members that train in a loop through `Client`, and measure how long they wait."""

import itertools

from layerfair.client import Client
from layerfair.verification import Workload
from layerfair.verification.client_session import ClientSession
from layerfair.verification.member import WorkloadMember

_TIMEOUT_SECONDS = 60


class _LongTimeoutClient(Client):
    """The workload's short timeouts would restart a call before its own failover could."""

    def fetch_model(self, after_version, timeout):
        return super().fetch_model(after_version, _TIMEOUT_SECONDS)

    def submit_update(self, model, trained_weights, evaluation, update_id, timeout):
        return super().submit_update(
            model, trained_weights, evaluation, update_id, _TIMEOUT_SECONDS
        )


class _TrainingMember(WorkloadMember):
    def __init__(self, session, writer, generator, stop_event):
        super().__init__(session, None, generator, stop_event)
        self._writer = writer
        self.times_by_event = {"version": [], "acknowledgement": []}

    def run_random_actions(self, interval):
        while not self._stop_event.is_set():
            version, acknowledgement_count = self.latest_version, self.acknowledgement_count
            self.refresh_model(version)
            if self.latest_version > version:
                self.times_by_event["version"].append(self._writer.get_time())
                self.submit_new_update()
            if self.acknowledgement_count > acknowledgement_count:
                self.times_by_event["acknowledgement"].append(self._writer.get_time())


class TrainingWorkload(Workload):
    """The last `training_count` kits train. Consecutive kits prefer different servers."""

    def __init__(self, kits, training_count, *arguments):
        self._first_training_index = len(kits) - training_count
        super().__init__(kits, *arguments)

    def _create_member(self, kit, index, seed):
        member = super()._create_member(kit, index, seed)
        if index < self._first_training_index:
            return member
        member.close()
        session = ClientSession(kit, self.writer)
        session._client.__class__ = _LongTimeoutClient
        return _TrainingMember(session, self.writer, member._generator, self._stop_event)

    def measure_longest_waits(self, start, end):
        """Return the longest time of any member without a version, and without a receipt."""
        waits = {}
        for member in self._members[self._first_training_index :]:
            for event, times in member.times_by_event.items():
                points = [start, *(time for time in times if start < time < end), end]
                gap = max(later - earlier for earlier, later in itertools.pairwise(points))
                waits[event] = max(waits.get(event, 0), round(gap, 1))
        return waits
