"""The start-up and the supervision of a server's processes."""

from layerfair.processes.startup import initialize_process, start_fork_server

__all__ = ["initialize_process", "start_fork_server"]
