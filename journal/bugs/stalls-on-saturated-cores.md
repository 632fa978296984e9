# Rounds stalled for 15-33 s after a fault on saturated cores

- **Found by:** the fault campaigns, which failed their limit of 15 s now and then. The long gaps had never been traced.
- **Method:** Two or three campaigns of five servers shared five cores. A tracer, which is not in the tree, logged each server's ranks, the coordinator's metadata requests, and the stages.

## Where the time goes

**No single timeout is the cause. A gap is two rounds and a failover, and on saturated cores each round takes seconds.** A fault just before a publication discards that round.
The campaigns' members send without a pause, so the servers use all the cores that they get: 40% for the control processes, 30% for etcd, 25% for the HTTP workers and 1% for the computation.
One confirmed metadata request passes through about ten HTTP requests, each of which waits for a core. It takes 0.1-0.5 s, and a round made 11-13 of them in sequence.
A healthy round took 3-5 s with 2.5 cores, and 7-12 s with 1.7.

Seconds, from one trace each with about 2.5 cores. The first two already have most of the fixes below.

| Phase | Throttled etcd leader | Throttled coordinator | Return of a majority (`lost_write`), before |
|---|---|---|---|
| From the last version until the fault holds the round up | 3.4 | 3.4 | |
| Detection by the link probes; or the start of etcd and its comparison | 2.4 | 2.7 | 2.9 |
| Settling, and the resignation or the failed transfer | 1.8 | 0.4 | |
| etcd's election | 2.3 | | |
| Until a read succeeds, or the successor has the term | 1.3 | 2.3 | 3.2 |
| Reads and transitions until the first stage | 0.2 | 2.3 | 2.9 |
| Resuming, fetching tiles and the Gram pass | 1.8 | 1.2 | 1.6 |
| Solves, exact passes, assembly and commit | 1.2 | 1.4 | 2.2 |
| **Gap** | **14.4** | **13.7** | **12.8** |

Loading kernels, retries and backoffs took no visible part.

## Defects, and their fixes

| Defect | Seen | Fix | Test |
|---|---|---|---|
| A server whose reads took over 0.25 s counted as a slow follower, although the others' took nearly as long. It refused members, and resigned as the coordinator. | The 11 s between an election and its first computation, in a gap of 32.6 s | Its reads must also take three times as long as a majority's. | `tests/rpc/test_succession.py` |
| A throttled etcd leader kept its contact longest, and so had the best rank. It took the coordinator's role, and lost it again. | Two failovers and 5 s, in a gap of 30.3 s | It ranks as if it had no contact. The coordinator waits up to 4 s for its replacement. | `tests/rpc/test_coordinator_succession.py` |
| That leader tried a transfer for 1.5 s before it paused its etcd. | In each trace | 0.5 s, if its links are stalled. | `test_only_a_leader_with_stalled_links_abandons_its_transfer` |
| After a restart of all servers, the old term got 2 s to be claimed. | 3.2 s until the takeover | 1 s for the term of a server's first read. | `tests/rpc/test_coordinator_succession.py` |
| A new coordinator made six reads before its first stage, and a retry four. The read after each transition asked for the previous round's keys. | 2.3-2.9 s for each failover | The first read and the last transition predict the keys: two reads for a failover, and eight requests for a round. | `tests/coordinator/test_round_reader.py` |
| Each scrub read the 64 MB that etcd preallocates for its log, and copied them while it held the GIL. The campaigns scrub every 5 s. | 11% of the control processes' samples were in that scrub | It stops at the zeros, unless the log then looks too short. | `tests/supervisor/test_log_scrub_cost.py` |
| Compute workers always had nice 5, and so a third of the others' share. | Stages of 0.3-1.1 s for a few tens of milliseconds of work | They lower it at the first pass of an open round, which small rounds never have. | `tests/compute/test_worker_priority.py` |

The gains were not measured apart.

## Runs

Each entry is one campaign's longest stall or wait of a member, in seconds. Bold ones failed. Some runs also shared their cores with other tests. All used the earlier measure, in which a restore was a stall.

| Campaign | Before; three on five cores | Before; two on five | With the fixes; two on five | With the fixes; one on three, beside a full test run on other cores |
|---|---|---|---|---|
| `throttled_roles` | **30.3** | 12.7, **15.5** | 14.6, **16.6**, 12.9, 12.5, **16.4**, 10.9 | 13.4, 10.3, 12.0 |
| `lost_write` | **32.6** | 12.3 | 7.9, 14.5, 13.2, 13.9, 12.6 | **15.4**, 11.7, 11.4 |
| `cut_roles` | **18.1** | | 8.2, 9.1, 11.9 | 9.4, 11.3 |
| With stand-ins | | 3.4 | 5.9, 4.8, 5.3 | 4.1, 3.3 |

The fourth column spans the commits of the fixes. **These runs do not show a gain at equal load,** and the first column's load was not repeated. One pair of `throttled_roles` side by side published 30 and 27 versions,
with and without most of the fixes. `throttled_roles` and `lost_write` stay within 2-4 s of the limit with three cores, and can exceed it with two.

### Ten runs of each

Each unchanged campaign then passed ten runs in a row, on five successive commits from c5d63b79 to 35bccba4, without a further fix for stalls. One ran at a time on four cores of its own, except that two runs with stand-ins had two cores.
A few runs shared their cores with short checks. Other tests kept the machine's other cores busy, at load averages of 54 to 118. The last six runs of each, and seven with stand-ins, followed the start of a full test run on other cores.

| Campaign | Longest stall or wait of a member in each run (s) |
|---|---|
| `throttled_roles` | 10.4, 10.6, 11.2, 10.9, 9.1, 10.9, 9.2, 8.9, 10.1, 9.9 |
| `lost_write` | 12.7, 7.4, 6.8, 9.9, 5.7, 9.4, 5.8, 6.4, 5.5, 5.9 |
| `cut_roles` | 8.1, 8.8, 6.9, 8.9, 6.9, 7.9, 8.6, 8.8, 9.0, 8.8 |
| With stand-ins | 2.5, 3.9, 4.3, 2.4, 4.4, 3.5, 3.2, 3.8, 3.6, 3.3 |

Five servers on two cores were not run again. That stall has no expected-failure test: it is a duration that depends on the servers' share of the CPU, and no count of requests or rounds exceeds a promise.

## What remains

- **A restore counted as a stall.** The workload's seventh candidate restores the release, near version 27. That round and the next, whose bases are discarded, apply no update, so the gap is three rounds:
  12.8 s without any fault in one trace, with a version every 4 s. A fault that fell into it added its own time. That [measure has been replaced](restore-counts-as-stall.md).
- Replacing a throttled etcd leader takes about 7 s on any machine. A read that was sent to the old leader waits up to 1.5 s more.
- A throttled coordinator's resignation travels over its own slow link. Ignoring its claim was not built: when all links become congested, the servers would depose each other.
- A server whose disk is completely full is readmitted to each round until an attempt has failed, since its reserve usually suffices.
- Reading the inputs of a commit together with the state was not built. They are large at 5,000 members, and the report's code lists whole prefixes of that snapshot.
