"""Checks a deployment's promises from outside, through its public interfaces only.

with Workload(member_kits, history_directory, seed=1) as workload:
    workload.wait_for_rounds(20)  # Inject faults meanwhile.
result = check_history(load_history(history_directory))
"""

from layerfair.verification.checker import CheckResult, check_history
from layerfair.verification.history import Event, Fault, History, Violation, load_history
from layerfair.verification.workload import Workload

__all__ = [
    "CheckResult",
    "Event",
    "Fault",
    "History",
    "Violation",
    "Workload",
    "check_history",
    "load_history",
]
