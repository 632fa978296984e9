"""Writes anomalies into a copy of a recorded history."""

import copy
import json
from dataclasses import replace

from support.cluster import wait_until

from layerfair.verification import check_history

OTHER_DIGEST = "0" * 64


def wait_for_events(directory, *kinds):
    """Wait until a workload has recorded a successful raw HTTP request of each kind.

    Its actions are random, so a short history can lack one that an anomaly is written into.
    """

    def has_all_kinds():
        lines = (directory / "history.jsonl").read_text().split("\n")[:-1]
        events = filter(None, (json.loads(line).get("event") for line in lines))
        return {e["kind"] for e in events if e["server_url"] and 200 <= e["status"] < 300} >= {
            *kinds
        }

    wait_until(has_all_kinds, timeout=120, interval=0.5)


class HistoryEditor:
    def __init__(self, history):
        self.history = replace(history, events=copy.deepcopy(history.events), faults=[])
        self.time = max(event.end for event in history.events)

    def find_event(self, kind, status=200, **response):
        return next(
            event
            for event in self.history.events
            if (event.kind, event.status) == (kind, status)
            and event.server_url
            and response.items() <= event.response.items()
        )

    def append_event(self, event, status=None, code="", request=(), **response):
        """Repeat `event` after everything else, with the given changes."""
        self.time += 1
        status = status or event.status
        if status >= 400:
            response = {"content_type": "application/problem+json", "retry_after": None} | response
        self.history.events.append(
            replace(
                event,
                start=self.time,
                end=self.time + 0.5,
                status=status,
                code=code,
                request=event.request | dict(request),
                response=(event.response if status == event.status else {}) | response,
            )
        )

    def remove_events(self, is_removed):
        self.history.events[:] = [event for event in self.history.events if not is_removed(event)]

    def list_checks(self):
        return {violation.check for violation in check_history(self.history).violations}
