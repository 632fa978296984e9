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
