"""Runs only the metadata supervisor of a server, with an optional fault at one rejoin step.

FAULT_POINT is `before:FUNCTION` or `after:FUNCTION`, naming a function of `etcd_cluster`. At its
first call the process group receives FAULT_SIGNAL, and FAULT_FILE is created.
"""

import asyncio
import logging
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

from layerfair._support.concurrency import run_until_failure
from layerfair.config import load_server_config
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.service import supervise_metadata
from layerfair.tls.contexts import reload_certificates


def install_fault(fault_point):
    timing, function_name = fault_point.split(":")
    function = getattr(etcd_cluster, function_name)

    def raise_fault():
        setattr(etcd_cluster, function_name, function)
        Path(os.environ["FAULT_FILE"]).touch()
        os.killpg(0, signal.Signals[os.environ["FAULT_SIGNAL"]])

    async def call_with_fault(*arguments):
        if timing == "before":
            raise_fault()
        result = await function(*arguments)
        if timing == "after":
            raise_fault()
        return result

    setattr(etcd_cluster, function_name, call_with_fault)


async def run_supervisor(directory):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    with suppress(asyncio.CancelledError):
        config = load_server_config(directory)
        await run_until_failure(supervise_metadata(config), reload_certificates(config))


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    if "FAULT_POINT" in os.environ:
        install_fault(os.environ["FAULT_POINT"])
    asyncio.run(run_supervisor(sys.argv[1]))
