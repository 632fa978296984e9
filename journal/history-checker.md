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
- **"Scrubbing never finishes", in 16 campaigns.** The test damaged every shard and waited until none
  was left. The files that remained appear to have been those of writes abandoned by earlier faults,
  which nothing needs and which are collected much later. The test now waits until repairs stop and
  the status is healthy, and then kills f other servers, so that rounds and exports must use the
  rebuilt shards.

## What the campaigns found

| Finding | Frequency |
|---|---|
| A server that failed one stage was left out of rounds, and not healthy, for 60 s after it had recovered. | About 10% of faults |
| A server with a full disk answered downloads with 507. | 1 of 14 full-disk faults |
| With one link cut between two servers that the coordinator both reached, every attempt at a round failed until the link healed. | 2 of 49 random cut links; it now has its own kind, which passed 29 of 29 times after the fix |
| A rejoining server's etcd exited with status 0 a second after it was added as a learner. Restarted, it never answered, and the server stayed `repairing`. The cause is not known. | Once, on 9 servers and an overloaded machine |
| A rejoining server exited with a `TypeError` while it waited for its peers to list it, just after they had restarted. | Once, on 5 servers |

None lost data or gave a wrong answer.
