# Servers with too little CPU time published nothing

- **Found by:** a model tester of 0.3.0, who saw no version for 30 s. A developer repeated it once.
- **How it showed:** Five servers shared two CPUs with 16 busy loops, and published no version in the 230 s that were observed.
- **Cause:** Fixed timeouts, each of which hid the next: the metadata's requests, heartbeats and port probes, the coordinator's hang
  timeout, the limit for slow reads, and the time in which a new coordinator must claim its term. Every retry added load.
- **Fix:** They grow with the duration of a majority's CPU probes, up to 16 times. The same servers then publish every 85 to 130 s.
  See [slow-servers.md](../slow-servers.md#servers-without-cpu-time).
- **Cost:** While the servers are starved, a failover takes longer by the same factor. etcd's own election timeout does not grow.
- **Tests:** `tests/_support/test_timeouts.py` and `tests/rpc/test_lag.py` cover the mechanism. The whole case depends on the scheduler, so it
  is a benchmark: `benchmarks/slow_server.py --faults starve=16`.
