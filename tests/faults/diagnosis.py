"""Prints what explains a failed campaign, since CI keeps only the output."""

import json
import re
import time
from collections import Counter
from contextlib import contextmanager
from datetime import datetime

_MAX_LINE_COUNT = 80
_MAX_MESSAGE_LENGTH = 200
_KIND_WORD_COUNT = 8


def read_log_entries(paths, start, end):
    """Return the entries between the Unix times `start` and `end`, in the order of time."""
    entries = []
    for path in filter(lambda path: path.exists(), paths):
        for line in path.read_text(errors="replace").splitlines():
            try:
                entry = json.loads(line)
                entry_time = datetime.fromisoformat(entry["time"]).timestamp()
            except (ValueError, KeyError, TypeError):
                continue  # Another program's output, or a line that a kill has truncated.
            if start <= entry_time <= end:
                entries.append(entry)
    return sorted(entries, key=lambda entry: entry["time"])


def format_log_entries(entries):
    """Return a line per entry. A server's warnings that differ only in numbers share the first."""
    first_entries, counts = {}, Counter()
    for index, entry in enumerate(entries):
        words = re.sub(r"\S*\d\S*", "", entry["message"]).split()[:_KIND_WORD_COUNT]
        key = (entry["server"], *words) if entry["level"] == "warning" else index
        first_entries.setdefault(key, entry)
        counts[key] += 1
    return [
        f"{entry['time'][11:23]} {entry['server']} {entry['level']} ({counts[key]}x) "
        f"{entry['message'][:_MAX_MESSAGE_LENGTH]}\n{entry.get('exception', '')}".rstrip()
        for key, entry in first_entries.items()
    ]


def print_diagnosis(testbed, start, end):
    print("The last failed responses:", *testbed.failed_responses, sep="\n  ")
    paths = [server.log_path for server in testbed.servers]
    lines = format_log_entries(read_log_entries(paths, start, end))
    half_count = _MAX_LINE_COUNT // 2
    if len(lines) > _MAX_LINE_COUNT:
        lines[half_count:-half_count] = [f"... {len(lines) - _MAX_LINE_COUNT} more lines ..."]
    print(f"The servers' logs of these {end - start:.1f} s:", *lines, sep="\n  ")


@contextmanager
def print_diagnosis_on_error(testbed):
    start = time.time()
    try:
        yield
    except Exception:
        print_diagnosis(testbed, start, time.time())
        raise
