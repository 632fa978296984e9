# Health: hung processes, blame and exclusions

Figures are from `faults.campaign` with 200,000 parameters, on a shared 32-core VM at a load average
of 30 to 90.

## A stopped HTTP worker stopped all rounds

Heartbeats came from the control process, so the server stayed `healthy`. The others failed to fetch
its direction chunks, and the coordinator excluded them and kept the source.

| Option | Outcome |
|---|---|
| Kill a worker after a wall-clock timeout | Not built: a starved worker, or one in a long NumPy call, would be killed when load is highest. |
| Count only samples in which no thread is runnable or in disk wait | Chosen, with a CPU time limit for endless loops. |
| Keep `ProcessPoolExecutor` | Dropped: its workers share queues and locks, so killing one breaks all, and an idle one runs no event loop that could show progress. Each worker now has its own socket. |
| Restart etcd when it does not answer | Not built: it also does not answer while it waits for its first quorum. |

`multiprocessing` learns of exits through the fork server, and `Process.start` blocks on it. With the
fork server stopped, a killed worker was never replaced. Starts now run in a thread, under the watchdog.

The longest wait for a version, one run each on three servers:

| Process | SIGSTOP | SIGKILL |
|---|---|---|
| HTTP worker | 6.5 s | 1.9 s |
| Compute worker | 6.6 s | 1.9 s |
| etcd | 6.6 s | 3.7 s |
| Control | 3.5 s | 3.1 s |
| Fork server, with a worker killed | 3.0 s | 2.4 s |
| Resource tracker, with a worker killed | 1.4 s | 1.8 s |

Always blaming the source is wrong for a server that can open no connection. Counting both ends of
each failed fetch handles both cases.

## A running server was left out for 390 rounds

An exclusion doubled with every failed attempt, and attempts repeat every 0.4 s. Some seconds in which
every attempt fails, for any reason, thus excluded a healthy server for up to 1,024 s, and a later
success did not end that. Failing about 20 attempts on all servers reproduces it. The original run,
after a wipe and a coordinator kill, was not reproduced. The time now doubles once per successful
round, up to 64 s.

## Disks that freeze for 3 s at a time

The first disk probe had only an absolute limit of 10 s, so that saturated disks would not be flagged.
With two of five disks freezing for 3 s, the coordinator's among them, no stage reached its hedge
time, every round took 18 s, and the campaign reported a stall. A disk is now also compared with the
other servers' median, and its server gives up the coordinator's lease.

| Change, cumulative; one run of five faults each | Longest wait for a version |
|---|---|
| One probe write a second, flagged above 1 s | At least 19.9 s: freezes of 1 s went undetected |
| The median of three writes, flagged above 0.5 s; etcd's leadership moves too | 17.1 s |
| The lease ends after 1 s; reads and writes avoid the server | 13.4 s |

## A blocked peer port

With one server's peer port blocked, all the others wait in the assemble stage, so the stage's hedge
never starts. The fetches now have their own. Excluding the source only at its second timeout left
18.7 s without a version, so the first one excludes it.
