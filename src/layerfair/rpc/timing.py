"""The timeouts of failure detection, as multiples of the heartbeat interval. See docs/health.md.

They decide only when work moves to another server. No safety property depends on them.
Whether a server is slow is decided in `lag.py`, by comparison with the others.
"""

HEARTBEAT_SECONDS = 0.25
SLOW_REQUEST_SECONDS = 2 * HEARTBEAT_SECONDS
DUPLICATE_SECONDS = 4 * HEARTBEAT_SECONDS
"""Packet loss can stall one connection for seconds, so a request is then repeated on another."""
SETTLING_SECONDS = 4 * HEARTBEAT_SECONDS
"""Servers notice one event at different times. A role moves once its cause has lasted this long."""
MAX_WRITE_SILENCE_SECONDS = 5 * HEARTBEAT_SECONDS
"""A write does not wait for a server whose last heartbeat is older."""
BANDWIDTH_PROBE_SECONDS = 6 * HEARTBEAT_SECONDS
"""A bandwidth probe times out once it has exceeded its limit by this much."""
FAILURE_SECONDS = 8 * HEARTBEAT_SECONDS
"""The timeout of a heartbeat, and of a connection to a probed port."""
METADATA_PROBE_SECONDS = 10 * HEARTBEAT_SECONDS
TRANSFER_HEDGE_SECONDS = 12 * HEARTBEAT_SECONDS
FETCH_HEDGE_SECONDS = 24 * HEARTBEAT_SECONDS
STAGE_HEDGE_SECONDS = 40 * HEARTBEAT_SECONDS
NO_PROGRESS_SECONDS = 16 * HEARTBEAT_SECONDS
"""A coordinator resigns once its attempts have failed for this long."""
HANG_SECONDS = 32 * HEARTBEAT_SECONDS
"""A coordinator abandons a step that lasts this long without a request to any server."""
LEADER_PAUSE_SECONDS = 14 * HEARTBEAT_SECONDS
"""Longer than etcd's election timeout, and shorter than the time after which it is restarted."""
FIRST_BACKOFF_SECONDS = 16 * HEARTBEAT_SECONDS
MAX_BACKOFF_SECONDS = 256 * HEARTBEAT_SECONDS
STALE_SECONDS = 20 * HEARTBEAT_SECONDS
"""The maximum age of a server's own report, and of its last read from the metadata store."""
