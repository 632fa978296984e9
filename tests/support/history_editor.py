"""Writes anomalies into a copy of a recorded history."""

import copy
from dataclasses import replace

from layerfair.verification import check_history

OTHER_DIGEST = "0" * 64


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
