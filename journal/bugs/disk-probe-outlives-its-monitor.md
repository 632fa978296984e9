# A disk probe outlived its monitor, and logged a false error

**Found by.** A tester who read the servers' logs.

**How it showed.** Two minutes after a server had restarted its workers for a replaced model, it logged "Task exception was never
retrieved", with a `FileNotFoundError` of `scratch/disk-probe`. The disk was healthy.

**Cause.** `asyncio.wait` does not cancel the task that it waits for. Presumably that task then wrote while the restart emptied the
scratch directory. The log entry was not reproduced, only the task that kept running.

**Fix.** Cancelling the probe cancels its measurement.

**Cost.** None.

**Test.** `tests/server/test_health_probes.py::test_cancelled_disk_probe_cancels_its_measurement`.
