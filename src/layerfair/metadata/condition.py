"""What a server's supervisor has found out about the local copy of the metadata."""

import ctypes


class MetadataCondition(ctypes.Structure):
    """Lives in shared memory. Only the control process writes it, and reads `problem`."""

    _fields_ = (
        ("is_blocked", ctypes.c_bool),  # No request may use the local etcd member.
        ("discard_count", ctypes.c_int64),  # Damaged databases that requests may have used.
    )
    problem = ""
    """Why the local member does not run, may not be used, or would not survive a restart."""
