# Servers with too little CPU time publish nothing (open)

- **Found by:** a model tester of 0.3.0, who saw no version for 30 s. A developer repeated it once.
- **How it showed:** Three servers shared two CPUs with 16 busy loops, and published no version in those 120 s, or in the next 20 s.
  The machine was already overloaded, with a load average of 130 to 180 on 32 CPUs: without the loops, a one-second round took 8 s in one run and 29 s in another.
  So the run shows neither the load at which rounds stop, nor the time to recover.
- **Cause:** The logs name no failed compute stage. All nine retries of the round loop followed a timeout of the metadata store: a read
  (`READ_TIMEOUT_SECONDS`, 3.5 s), or the confirmation of a revision by the other supervisors. Unlike a stage's timeout, the read's does not grow
  after a failure. uvloop also logged 120 SSL errors on closed connections, so repeated handshakes may add to the load. That was not measured.
- **Fix:** None was attempted. Longer timeouts would delay every failover.
- **Test:** None, because the result depends on the scheduler and on the machine's other load.
