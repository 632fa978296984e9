"""What a server's supervisor has found out about the local copy of the metadata."""

import ctypes


class MetadataCondition(ctypes.Structure):
    """Lives in shared memory. Workers write only the requests. No string is shared."""

    _fields_ = (
        ("is_blocked", ctypes.c_bool),  # No request may use the local etcd member.
        ("verified_inode", ctypes.c_uint64),  # Of the database; 0 while it is unverified.
        ("is_comparison_due", ctypes.c_bool),  # A peer's member has returned other entries.
        ("slow_request_count", ctypes.c_int64),  # Also counts failures. Only changes matter.
        ("discard_count", ctypes.c_int64),  # Damaged databases that requests may have used.
        ("activation_nonce", ctypes.c_uint64),  # 0 unless this empty server can be activated.
        ("is_activation_requested", ctypes.c_bool),  # The authority has signed that nonce.
        ("is_preparation_requested", ctypes.c_bool),  # The authority asks to store that nonce.
        ("stored_nonce", ctypes.c_uint64),  # Of this or an earlier process; 0 if there is none.
    )
    problem = ""
    """Why the local member does not run, may not be used, or would not survive a restart."""
    memory_problem = ""
    """Why the proof that the disk is current cannot be stored in `/dev/shm`."""
    failing_port_name = ""
    """The port on which too few servers confirmed the local member's latest result."""
