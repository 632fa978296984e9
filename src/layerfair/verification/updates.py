"""Groups a history's requests by member and update ID."""

from collections import defaultdict
from dataclasses import dataclass, fields
from functools import cached_property

from layerfair.tensors import Weights
from layerfair.verification.content import Update, decode_delta
from layerfair.verification.history import Document, Event, History, ReceivedModel

UpdateKey = tuple[str, str]


@dataclass(frozen=True)
class UpdateTrace:
    """The uploads and receipt lookups of one update ID, in order of completion."""

    member_id: str
    update_id: str
    events: list[Event]
    history: History

    @cached_property
    def uploads(self) -> list[Event]:
        return [event for event in self.events if event.kind == "update"]

    @cached_property
    def receipts(self) -> list[Event]:
        """The responses that carry a receipt, acknowledgements included."""
        return [event for event in self.events if event.status == 200]

    @property
    def content(self) -> Document:
        """The first upload's request. Other content is sent only after it is acknowledged."""
        return self.uploads[0].request

    @property
    def final_receipt(self) -> Document | None:
        return self.receipts[-1].response if self.receipts else None

    def has_original_content(self, upload: Event) -> bool:
        names = ("base_version", "seed", "file_digest", "evaluation")
        return all(upload.request.get(name) == self.content.get(name) for name in names)

    def create_decoded_delta(self, base: ReceivedModel) -> Weights:
        if digest := self.content.get("file_digest"):
            return decode_delta(self.history.read_update(digest), base.weights)
        values: Document = self.content | {"base": base}
        return Update(*(values[field.name] for field in fields(Update))).create_decoded_delta()

    def describe(self) -> str:
        return f"update {self.update_id!r} of {self.member_id}"


def build_update_traces(history: History) -> dict[UpdateKey, UpdateTrace]:
    events_by_key = defaultdict(list)
    events = history.select_events("update") + history.select_events("receipt")
    for event in sorted(events, key=lambda event: event.end):
        events_by_key[event.member_id, event.request["update_id"]].append(event)
    return {key: UpdateTrace(*key, events, history) for key, events in events_by_key.items()}


def get_entry_key(entry: Document) -> UpdateKey:
    """Return the key of an entry of a report's `updates` or `rejected_updates`."""
    return entry["member_id"], entry["update_id"]
