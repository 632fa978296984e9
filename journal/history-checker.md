# Checking the promises from outside

## Problem

The five promises concern what members observe. Tests written with the implementation share its
assumptions, so the checker was written from the docs and the public interfaces alone.

## Linearizability without a search

A general linearizability checker searches over orders, which is exponential with many timeouts. Here
every value carries its own order: versions, rounds and revisions only increase, and a receipt changes
once. So each check is a running maximum over the responses that had completed before a request
began, and a history of 40,000 requests is checked in seconds.

The history stores an update's seed, not its values, and each evaluation is a function of the member
and the digest. A reported accuracy therefore identifies the version on which it was measured.

## Comparing weights

| Option | Result |
|---|---|
| Digests | Not possible: the order of summation depends on the number of servers. |
| Weights, with a tolerance | Not built. Rounding errors add up over rounds, so the tolerance would have to grow with the run. |
| Steps: each version minus its base, per tensor (chosen) | A fixed tolerance of 0.1% of the step's norm, plus one rounding of the weights. |

Correct rounds used at most 0.15 of that tolerance, over more than 30,000 rounds.
On a history of 52 rounds, replaying with one random update changed (92 trials each) moved the step
of the largest tensor by this share of its norm:

| Change | Minimum | Median |
|---|---|---|
| Update left out | 5.8% | 19% |
| Update's values doubled | 0.0002% | 11% |

Wrong guess: that doubling an update always shows in the weights. Sometimes the model is the same to
within rounding, presumably when that update is an active constraint, which the projection cancels at
any length. An update that is listed twice is caught by the receipts instead.

The replay alone also accepts a lost update, since the servers continue without a row that none can
read and list its member in `removed_member_ids`, which is a valid input. That needed its own check.

## Replaying quantized rounds

A difference of 1e-7 in a Gram entry can move a value of the step to the next level, and momentum
carries 0.7 of that into the next round.

| Option | Result |
|---|---|
| The old tolerance, 0.1% of the norm | Not built. By calculation, one block whose bfloat16 scale rounds otherwise already uses all of it. |
| One level per value, and nothing else | Not built. A level is 3 to 25% of the step's root mean square, so a step that is 1% too long would pass. |
| One level per value, and 0.1% along the step and along every member's update (chosen) | Rounding differences are nearly orthogonal to any fixed vector. A step that is 0.3% too long fails, and so does a replay that takes int4 updates as exact. |
| Momentum from the difference of two published models | Not built: it has the rounding error of the weights, which in bfloat16 exceeds a level. |
| Momentum from the step files that members downloaded (chosen) | Exact. The replay keeps its own direction when no member received the step. |

Correct rounds used at most 0.012 of the tolerance in the first 2,000 rounds, extreme updates included.

## Limiting every stall

Only the faults of single processes had a limit of 15 s, measured while they lasted. It is now computed
from the history for every kind, and counts only versions that apply an update, so a regression guard
that restored for ever would be a stall too. The longest waits showed these causes:

| Fault | Wait | Cause | Fix |
|---|---|---|---|
| The coordinator restarts with its peers' addresses swapped | 11.7 s | It answered heartbeats, so it kept the full lease and was given work. A healthy server was excluded first. | A server that reports `no_majority` gets neither. |
| The coordinator returns with an empty disk after an outage | 11.6 s | The same lease. | Heartbeats say whether a server coordinates: 2.8 s. |
| A blocked peer port | 14.6 s | Each stage waited 3 s for that server's shard listing, although it was marked slow. | It gets 0.2 s unless its shards are needed: 7.3 to 10.7 s. |
| Two of five disks freeze for 3 s at a time | 15.9 s | The probe's three writes took 9.6 s, and the running attempt kept the server. | The probe decides on a lower bound of its median, and the attempt restarts: at most 9.6 s in eight faults. |
| Several blocked peer ports | Read in the code | A failed attempt of 6.5 s named one of them. | It names all. |

Wrong first design for the listing: not asking slow servers at all. If the slow one has recovered and
another is blocked, the remaining majority never answers.

## Injecting faults

| Fault | Chosen | Why not the alternative |
|---|---|---|
| Partitions | A network namespace per server, with nftables | A TCP proxy acknowledges packets itself, so it hides retransmission backoff. Rule counters prove that the fault fired. |
| Power loss | `EXT4_IOC_SHUTDOWN` without a log flush, on a loop mount | SIGKILL keeps the page cache, so it cannot detect a missing `fsync`. |
| Slow disk | `fsfreeze` in bursts | Block I/O throttling changes cgroup settings that outlive the test. |
| Clock skew | libfaketime on one machine; `date -s` on separate ones | Time namespaces do not shift the wall clock. libfaketime does not reach etcd, which is written in Go. |

Members that pick random servers measure their own timeouts: they all end up waiting for a paused
server. One member pinned to each server shows when that server acknowledges again, and keeps
asking a server that is cut off.

## Mistakes in the tests

- **Gaps of 7 to 8 s after a kill.** A gap that was open at a fault's end was counted until the next
  acknowledgement, which included the next fault's outage. Gaps now end with their fault; the same
  kinds then measured under 3 s.
  An independent check applied both definitions to 282 further faults. At a fault's end, which follows
  a healthy status and one more round, the open gap was at most 0.91 s on any server that the fault
  had not hit, so ending there hides no outage. The gaps are reported, and decide no test.
- **"Scrubbing never finishes", in 16 campaigns.** The test damaged every shard and waited 120 s until
  none was left. The author inferred that the remaining files were those of abandoned writes, which
  are collected only after 300 s. The first replacement waited until repairs stopped, and then killed
  f other servers. The independent check found it weaker: its wait passed once any one file had been
  replaced, and `healthy` tolerates a tenth of the shards missing. The test now waits until every file
  that is still damaged belongs to an object with an intent in etcd, and keeps the kill. That
  confirmed the inference: 59 of 59 faults passed, and in 49 of them such files remained (287 of
  3,939).
- **The corruption fault does not test scrubbing.** With `scrub_shards` disabled, the first replacement
  and the present test both passed 9 of 9 times, presumably because reads find the damage or retention
  deletes the file within seconds. `tests/storage/test_shard_maintenance.py` does fail then.

## What the campaigns found

| Finding | Frequency |
|---|---|
| A server that failed one stage was left out of rounds, and not healthy, for 60 s after it had recovered. | About 10% of faults |
| A server with a full disk answered downloads with 507. | 1 of 14 full-disk faults |
| With one link cut between two servers that the coordinator both reached, every attempt at a round failed until the link healed. | 2 of 49 random cut links; it now has its own kind, which passed 29 of 29 times after the fix |
| A rejoining server's etcd exited with status 0 a second after it was added as a learner. Restarted, it never answered, and the server stayed `repairing`. The cause is not known. | Once, on 9 servers and an overloaded machine |
| A rejoining server exited with a `TypeError` while it waited for its peers to list it, just after they had restarted. | Once, on 5 servers |

None lost data or gave a wrong answer.

## The two failed rejoins

Both happened on commit 1b99eec, to a server with an old disk just after a restart of the whole
cluster. The other servers went on.

| Failure | Fix |
|---|---|
| The `TypeError` (seed 5): a starting etcd lists its members as `null`. | That peer counts as not having listed the learner yet (5f6ed5b). |
| The learner that never answered (seed 42111). | After 45 s without promotion the server rejoins again, with twice the timeout (5f6ed5b). Why etcd hung is still not known. |
| Found in review: that timeout always discarded the disk, although a promotion can take effect and still time out. With one more of three servers down, no quorum was left. | The disk is discarded only after a write through a quorum of the others, and otherwise etcd restarts on it (741d3c0). |

`tests/cluster/test_stalled_rejoin.py` has one test for each, which fails without its fix. Afterwards
106 lost-write faults passed: 40 on five servers (seeds 5 and 42111, on 5f6ed5b), and with all three
fixes 15 on nine (seed 42111) and 51 on three. Each failure had occurred only once, so these runs show
no regression, but are weak evidence of the fixes.

## 668 faults with compact rounds

They ran on 60d350d. `docs/verification.md` lists their six stalls over 15 s. The checker reported five
violations:

| Violation | Cause | Fix |
|---|---|---|
| `api.unexpected_error`, twice (seed 1341) | Valid quantized updates were refused 4 s after a replacement. A download names the quantized tensors by the server's own schema, which can still be the old one. | Such a server answers 503. |
| `fairness.step_length`, three times (seeds 111 and 1322) | A mistake in the check. It skipped the updates of reported outliers, so it kept their earlier norms of 1e-5 or less, while a majority sent extreme values. | It takes every member's latest update, as the policy does. Both histories then pass. |

## Campaigns on overloaded machines, at 60d350d

18 campaigns with the default encodings injected 392, 210 and 66 faults on 3, 5 and 9 servers. They
replayed 6,179 rounds and recorded 499,906 requests, with 1,362 downloads resumed on another server.
They shared AMD EPYC VMs whose load average was 2 to 10 times their number of cores.

No history lost or repeated an update, forked or served an older version, or had a conflicting step.
Two valid updates were refused just after a model replacement. The longest stall of a fault was 4.4 s
in the median, and six of the 668 faults missed the limit of 15 s:

| Kind | Servers | Stall | Cause |
|---|---|---|---|
| `slow_disk` | 3 | 17.5 s | The coordinator's disk was not reported as failing, and one of two slow rounds restored a version. |
| `full_disk` | 5 | 17.4 s | Two coordinators each had to find both full disks. |
| `extreme_majority` | 9 | 17.3 s | A rollback made two slow rounds apply no update. |
| `lost_write_empty_disk` | 9 | 16.4 s | The first round after a restart of all servers took 11 s. |
| `degraded_then_destroyed` | 3 | 16.2 s | It includes 9 s without a majority, while a server started. |
| `blocked_peer_port` | 9 | 15.1 s | One failed attempt of 9 s, and a slow second one. |

The causes of the refusals and of the `full_disk` stall are fixed. These campaigns predate both fixes.

## 1,180 faults and nine separate machines, before b379b19

### Campaigns

40 campaigns with the default encodings, each on its own 8-core AMD EPYC VM, injected 555, 478 and 147
faults on 3, 5 and 9 servers. They replayed 19,160 rounds and recorded 1,123,422 requests, with 3,420
downloads resumed on another server.

No history had a violation. The longest stall of a fault was 2.2 s in the median. One of the 1,180
faults missed the limit of 15 s: `paused_fork_server` on 9 servers, with 16.8 s. Its cause is
[fixed](stall-timeouts.md). 157 later faults on an overloaded machine, most of them of the
slowest kinds, had no violation and no stall over 12.2 s.

### Separate machines

`layerfair verify` ran for 660 s against nine 2-core AMD EPYC VMs that hosted three overlapping
deployments, which saturated their CPUs. The 16 faults were 7 power losses (2 of all machines), 4
partitions, 2 pauses, slow disks, packet loss, and the destruction of four machines, of which two were
replaced.

| Servers | Rounds replayed | Violations | Longest time without an acknowledgement | Without a new version |
|---|---|---|---|---|
| 3 | 290 | 0 | 15.9 s | 21.9 s |
| 5 | 230 | 0 | 16.1 s | 26.4 s |
| 9 | 158 | 0 | 15.1 s | 32.4 s |

Each of these times includes a power loss of all machines. With a majority running, the longest times
without a new version were 6.1, 12.2 and 25.7 s, the last with four disks limited to 20 operations a
second.

## 599 faults and five separate machines

`docs/verification.md` has the figures.

| Run | Seeds | Commit |
|---|---|---|
| Campaigns on 3, 5 and 9 servers | 60034-60037, 60038, 60039 | They started on 1afb98c. The four lines of fad51b2 were installed after eight minutes, and servers loaded them as faults restarted them. 363 faults, of every kind, began after all servers had. |
| Five machines, 720 s | 601 | 1afb98c: 626 rounds and no violation. With a majority, at most 3.0 s without an acknowledgement and 10.1 s without a version. |
| Five machines, 660 s, the same faults | 601 | a645a80, which has fad51b2. These are the published figures. |
| 30 faults on 3 servers, with 16 members | 60040 | 4be741a, which changes members' fairness scores: no violation, and stalls of at most 6.0 s. In 574 anonymous reports, the score was within 0.00013 of the exact one. |

The campaigns' VMs had idle CPU time, but load averages of 2 to 4 times their cores.

The second check was a script of about 100 lines on the standard library, which read `history.jsonl`.
It is not in the repository. It covered receipts against reports, the order and digests of versions,
the reports' permanence, answers without a majority, accuracies and Jain's index, but no weights.
It found each of six anomalies that were written into a history.

### Found by reading

Reusing an evicted model's file (cfa6d77) could break P3. A job inserts its model into the cache while
it still encodes shards from the same inode. A deposed coordinator's jobs could recycle and overwrite
that file, and the shards then held another model's bytes under valid checksums. It was reproduced
with the cache and a stubbed shard store, and never seen in a cluster. Skipping files with a second
hard link would not have been enough, since a new job unlinks the files of the others while they are
open. Since fad51b2, such an attempt fails.

### Changed tests

| Test | Check | Result |
|---|---|---|
| Eviction of abandoned uploads, on 56 instead of 48 MB | Eviction disabled, wholly or only on the upload path | It fails both times, so it is as strict. |
| The regression guard's decline tests | Their form at b379b19, on 1afb98c | 13 cases fail. With the best loss at version 6, a rise of 1% a round is not restored within 53 rounds, and one of 10% only at 2.1-2.4 times the best loss. That is the cost of the guard's exception for early minima. |

## Releases

The workload's candidates win and lose on a fixed schedule, so that campaigns also restore training
from releases. With three servers and seed 70001, 28 faults of seven kinds (releases, rollbacks,
replacements, paused coordinators and extreme values) gave 458 rounds, 92 releases, eight such restores,
no violation, and stalls of at most 4.9 s.

Seed 70002 found a corrupt version at its third fault. A candidate lost between the close of a
replacement's round and its publication, and ordered a restore. The next round then built its version
from the old model's release with the new model's header. Its digest was right, and no member could parse
it. A round now restores only a release of the current model.

The first check of sources raised a false alarm across a backup. A candidate that was open in the backup
won afterwards, and the restore withdrew it. Its release is now compared with the decision of the same
deployment.
