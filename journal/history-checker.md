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

`tests/supervisor/test_stalled_rejoin.py` has one test for each, which fails without its fix. Afterwards
106 lost-write faults passed: 40 on five servers (seeds 5 and 42111, on 5f6ed5b), and with all three
fixes 15 on nine (seed 42111) and 51 on three. Each failure had occurred only once, so these runs show
no regression, but are weak evidence of the fixes.

## 668 faults with compact rounds

They ran on 60d350d, and had six stalls over 15 s. The checker reported five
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

The figures are [below](#results-of-release-020).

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

## The workload and the checks

| Members | Do |
|---|---|
| One per server, over raw HTTP | Download, evaluate and upload on that server four times a second, also while it is cut off. |
| Half of the rest, over raw HTTP | Pick a server for each request. They have no high-water mark that could hide a stale read. |
| The others | Use `Client`. |

Each update is `int4`, `int8` or `float32` at random, so rounds mix encodings. A raw HTTP download asks
for the steps since the member's last model, for those since an older one, or for the whole model.
Every evaluation is unique to its member and digest. All members download releases and compare
candidates, of which most win and some lose often enough to restore training.

The last two groups retry under the same update ID, repeat recent and archived IDs, reuse IDs for
other content, send superseding, stale and non-finite updates, evaluate late and twice, and go
absent. Raw HTTP members also break and resume uploads, close the connection before the reply, and
resume both forms of download on other servers, of current and of superseded versions.

"After" refers to requests that do not overlap, from any members to any servers.

| Check | Fails when |
|---|---|
| `P1.lost` | An acknowledged update has no receipt later, stays pending, or is committed but in no report. |
| `P1.applied_twice`, `P1.once_per_round` | An update is listed twice, or a member twice in one round. |
| `P1.receipt_mismatch`, `P1.receipt_changed` | A receipt contradicts the reports, or changes other than once from `pending`. |
| `P1.rejection` | A rejection has no reason, or no cause: a later update of that member in that round, or the aggregator's refusal. |
| `P1.phantom`, `P1.inputs`, `P1.invalid_admitted` | A report or receipt has an update that was not sent, other values or another encoding than were sent, or a NaN update. |
| `P1.deduplication`, `P1.conflict` | An admitted ID is refused with the same content, or is not refused as a conflict with other content. |
| `P1.replaced_model` | An update for a replaced model is applied by the replacement's round, or admitted to a later one. |
| `P1.closed_round`, `P1.staleness` | An update joins a round after its version was published; `max_staleness` is not applied, or applied too early. |
| `P2.stale_read`, `P2.after_version` | A download, or a 204 for "no newer version", is older than a version that anyone saw before. |
| `P2.resume`, `P2.content` | A superseded download is resumed; a whole model, or one built from steps, does not have its digest. |
| `P2.step_chain`, `P2.rollback` | Steps cross a rollback or a replacement, or are larger than the model; a restored version has other bytes. |
| `P2.release_stale`, `P2.release_content` | A download, status or report gives an older release, or none, after anyone saw a newer one; a release or candidate does not have its digest. |
| `P3.release_lost`, `P3.release_report_changed` | A release that anyone saw has no report, or a winner no release; a release's or candidate's report changes. |
| `P3.report_lost`, `P3.report_stale`, `P3.report_changed` | A committed report is missing or older than one seen before; a revision changes anything but one added evaluation. |
| `P3.data_lost` | A round continues without a member's update or history. |
| `P4.fork`, `P4.release_fork` | Downloads, reports and statuses give one version, release or candidate two digests. |
| `P4.minority_answered` | A server starts a download or admits an update while it has no majority. This needs the fault's interval, which the fault campaign records. |
| `P5.accuracy`, `P5.evaluation_lost` | A reported value is not that member's first evaluation of that digest; a saved evaluation is missing from the last revision. |
| `P5.wrong_digest`, `P5.window`, `P5.unevaluated` | An evaluation is accepted with another version's digest, or refused though valid; a version that no member received or evaluated is committed instead of aborted. |
| `P1.aborted` | An aborted round had scores or commits an update; a committed round rejects one as aborted; or training continues from a version with such updates. |
| `P5.release_accuracy`, `P5.release_evaluation_lost`, `P5.release_score` | A release's or candidate's report has a value that the member did not send for that digest, lacks a saved pair, or has scores that do not follow. |
| `P5.release_source` | A release has other weights than its winner, version or backup, or one candidate is released twice. |
| `P5.anonymous_report`, `P5.anonymous_release_report`, `privacy.report`, `privacy.release` | A member's form of a report differs from the administrator's in an own entry or by more than the documented rounding, or names another member. |
| `P5.members`, `P5.score`, `P5.wrong_report` | A member is not listed; a score does not follow from the accuracies; another report than the requested one is returned. |
| `fairness.layer` | A layer reports a cosine below -1e-6, a history share above 0.4, or too many outliers. |
| `fairness.conflict`, `fairness.reported_cosine` | In float64 and with no aggregation code, a published step has a cosine below -1e-6 with a decoded live update, or another minimum than the report's. |
| `fairness.step_length` | A step is longer than `max_step_ratio` times ten median norms of the members' latest updates, and `max_step_ratio` times the longest of them. Each norm is [clipped by the earlier ones](bugs/step-length-check-after-short-updates.md). |
| `replay.weights`, `replay.rejections` | `FairAggregator`, given the report's inputs, takes another step or rejects other updates. A frozen tensor changes. |
| `api.unexpected_error`, `api.error_format` | A refusal is not one that the API documents for that request, or lacks problem details or `Retry-After`. |
| `run.incomplete` | The last round or a request made no progress for 120 s plus two rounds. |

In the replay, a value may differ by one quantization level. The differences beyond that, and the
difference's component along the step and along each member's update, must each stay within 0.1% of
the layer's step plus one rounding of the weights. Each round's momentum is the published step.

## Kinds of faults

As root on Linux, each server gets its own network namespace and loop-mounted ext4 filesystem.
Otherwise the kinds marked * are left out. A minority is 1 to f servers, and includes the coordinator
at least half of the time.

| Kind | Fault |
|---|---|
| `kill`, `pause`, `power_loss`* | SIGKILL, SIGSTOP, or a filesystem shutdown that drops unsynced writes, on a minority. |
| `killed_PROCESS`, `paused_PROCESS` | SIGKILL or SIGSTOP of one `control`, `http_worker`, `compute_worker`, `etcd`, `fork_server` or `resource_tracker` process on each server of a minority. |
| `blocked_peer_port`* | A minority answers heartbeats, but no request for data. |
| `mismatched_configuration` | A minority starts with another server list, order, addresses or schema, sometimes with an empty disk and no stored identity. It must be refused. |
| `extreme_member`, `extreme_majority` | Updates with magnitudes from 0 and 1e-42 to 1e15, dense or in one value; losses of ±1e30, 0 or null; sample counts of 0 or 1e12. After a majority has sent them, the operator rolls back. |
| `credential_rotated` | A member's credential is rotated while a minority has failed. No server may accept the old one. |
| `paused_coordinator` | It wakes after its successor has published three versions. |
| `model_replaced_during_fault`, `model_replaced_then_fault` | A model of another shape is requested while a minority has failed, or just before the coordinator fails. Exactly one version must publish it. |
| `comparison_then_fault`, `release_then_empty_disk` | The coordinator fails while a candidate is open, and its successor must release one; f servers lose their disks just after an acknowledged release. |
| `rollback_then_kill` | The coordinator is killed just after an acknowledged rollback, which must happen once. |
| `partition`*, `one_way_partition`*, `partial_partition`* | A minority is cut off; loses packets or connections in one direction; or two servers lose only their link. |
| `long_partition`* | f servers are cut off for 65 s. Five seconds after their return, f others are killed. |
| `dropped_PORT`*, `dropped_all_ports`* | The open connections between servers on one internal port, or on all five, are silently dropped. New ones work. |
| `lost_dns_names`*, `dns_outage`* | The servers have DNS names. A minority is killed, and for at least 10 s the others' lookups of its names, or of all names, time out. |
| `etcd_quota` | Old revisions fill etcd's database up to a quota of 32 MiB, sometimes while a minority is down. |
| `link_bypassing_coordinator`* | Two servers lose their link, while the coordinator reaches both. |
| `deposed_etcd_leader`* | etcd's peer traffic is delayed and its leader paused. It wakes to old acknowledgements, and must not return an overwritten value. |
| `lost_replies`* | Requests arrive and are executed, but replies are dropped. |
| `clock_skew` | One server's wall clock steps by -1 hour to +3 days, and back. etcd's does not. |
| `full_disk`*, `slow_disk`*, `all_disks_low`* | No free block; writes stall for up to 3 s at a time; every disk is below its reserve. |
| `empty_disk`, `old_disk` | The data directory is emptied, sometimes with a crash during the rejoin, or restored from a copy. |
| `corrupt_fragments`, `empty_disk_then_kill` | Every shard is damaged, or lost. After the repair f other servers are killed, so that rounds depend on the rebuilt shards. |
| `mixed_minority`* | Each of f servers gets its own kind of fault. |
| `majority_killed`, `majority_paused`, `majority_partitioned`* | No server may answer meanwhile. |
| `cluster_restart`, `cluster_power_loss`* | All servers at once. |
| `degraded_then_destroyed` | Rounds commit while f servers are down; those return only after f others are wiped. |
| `lost_write_empty_disk`, `lost_write_old_disk` | Rounds commit on f + 1 servers, which are killed. One returns without its data, with the f that were down. None may answer. |

Besides the checks, a campaign requires:

- **No stall over 15 s.** A stall is a time in which no update is acknowledged, or no member receives a
  new version that applies an update. Only the time without a majority is exempt, which ends when the
  restarted servers answer `/healthz`.
- Most minority faults last until three more versions exist. After every fault, all servers are
  `healthy` within 120 s.
- Every trainable tensor is quantized, and the history has each encoding and form of download.
- At the end, every retained version is exported and has its digest.

## Results of release 0.2.0

All runs used the default encodings and AMD EPYC VMs. No history had a violation, according to both
`layerfair verify` and the second check.

Six campaigns injected 599 faults, and each covered all 47 kinds. Each ran on its own VM, whose CPUs
were 65-77% busy on average. They recorded 420,269 requests and 65,252 acknowledged updates, with 1,238
downloads resumed on another server.

| Servers | Cores of the VM | Faults | Rounds replayed | Longest stall (limit: 15 s) | Its kind |
|---|---|---|---|---|---|
| 3 | 3 | 450 | 5,417 | 10.3 s | `blocked_peer_port` |
| 5 | 6 | 91 | 1,250 | 7.9 s | `slow_disk` |
| 9 | 8 | 58 | 677 | 7.8 s | `blocked_peer_port` |

The longest stall of a fault was 2.7 s in the median.

`layerfair verify` ran 12 members for 660 s against five servers, each on its own 2-core VM, with
rounds of 1 s. It replayed 563 rounds, and checked the receipts of 7,586 updates. The network between
the VMs is tunnelled, and their speed varies between runs.

| Fault | Longest time without an acknowledgement | Without a new version |
|---|---|---|
| One machine destroyed and replaced | Under 2 s | Under 4 s |
| Power loss of two machines, twice | Under 2 s | 4.2 s |
| Two machines cut off: once in both directions, and once in each | 2.1 s | Under 4 s |
| Two machines paused, twice | Under 2 s | 4.5 s |
| Two disks limited to 20 operations a second | 2.9 s | 11.6 s |
| 3% packet loss on every server | Under 2 s | Under 4 s |
| No majority: power loss of all machines, restarted after 3 s | 6.4 s | 8.0 s |
| No majority: a three-way partition of 15 s | 15.7 s | 17.0 s |

## Network topologies

`pytest tests/rpc` simulates the assignment of [roles](../docs/health.md#roles) on all 636 symmetric graphs of five
servers that have a connected majority, and on random other topologies, from every placement of the roles.
The campaign holds topologies on real servers, for 30 s each:

```sh
PYTHONPATH=tests python -m faults.campaign --servers 5 --parameters 250000 --faults 12 --seed 301 \
    --directory run-301 --kinds topology_{symmetric,one_way,per_port,slow_link,slow_server,mixed}
```

One more member per server then trains through `Client`. While a majority is connected by unthrottled links,
none may go 15 s without a new version or a receipt. Seeds 301 to 319 each saturated a 4-core VM, whose speed
varies between runs. `layerfair verify` found no violation in their 228 topologies and 694,327 requests.

| Kind | Fault | With a connected majority | Longest wait: median | Worst |
|---|---|---|---|---|
| `symmetric` | Cut links | 38 | 4.8 s | 11.3 s |
| `one_way` | Packets or connections lost in one direction | 38 | 5.6 s | 7.8 s |
| `per_port` | Single ports dropped or rejected, etcd's too | 38 | 5.1 s | 11.6 s |
| `slow_link` | Links or ports at 0.25 to 10 Mbit/s | 37 | 4.6 s | 16.1 s |
| `slow_server` | All of a server's traffic at those rates | 36 | 6.2 s | 10.8 s |
| `mixed` | Three of these | 36 | 6.7 s | 12.4 s |

Only the 16.1 s exceeded the limit. Nine servers of a benchmark shared that VM at the time, and that topology
took 3.2 s without them.

## Results of release 0.3.0

A model that wrote none of the code listed the promises and wrote a second recorder and checker, which import
nothing from layerfair. They detected all 26 corruptions of a record. The load was 130 members, 1.2M values and
`release_interval=2`, under power losses, pauses, partitions, wiped disks and lost majorities. No run had a violation.

| Commit | Checker | Machines | Faults | Requests | Longest stall with a majority |
|---|---|---|---|---|---|
| a0f73e4 | Both | 5 | 7 | 149,136 | 7.5 s |
| 6ddd17c | Both | 5 | 13 | 265,101 | 10.5 s |
| 7a2e560 | Both | 5 | 7 | 103,961 | 7.7 s |
| 780b258 | The second | 1 | 3 | 43,952 | 5.8 s |
| 0fb1706 | Both | 5 | 12 | 97,346 | 12.1 s |
| a0f73e4 | The campaign, seeds 9101-9103 | 1 each | 118 | 168,809 | 9.6 s |
| 6ddd17c | The campaign, seeds 9201-9203 | 1 each | 118 | 154,323 | 9.2 s; 11.2 s for one member |

The first run found two causes of failed attempts, both fixed: a rejoining server that owned no layer got no
session, and peers reused connections from before a power loss.

The second checker, extended to detect 55 corruptions, also passed 78,524 requests at b4dc883 on one machine. At cf8765e,
with a load average near 77, one round took 25.7 s, of which all five servers were up for 18 s. Three repeats on a less busy
machine took at most 5.4 s, so a lack of CPU is the likely cause.

In one other campaign (seed 70002, an overloaded machine), `model_replaced_then_fault` went 18.8 s without applying
an update. That spanned a failover, a restore from a release, an empty round and the replacement.
The last two reject or have no updates by design, and the workers then restart, so the time adds up on busy CPUs.
That seed did not repeat it, although the original order of faults was not recorded: 21 faults on four shared cores
stalled for at most 8.1 s, and eight replacements with all three servers on one shared core for at most 12.8 s.

## Results of release 0.4.0

One 32-core machine ran these beside other work, at a load average near 100. A model tester wrote the second checker, which has 75 rules.
After seeing three minor faults, it relaxed them to accept two rounds without scores before a replacement, a re-added member without its last
known scores, and the old base numbers in a renumbered round. The first two are known issues.

| Commit | Checker | Servers | Faults and operations | Result |
|---|---|---|---|---|
| d9c3d22 | The campaign, seed 9403 | 3 | 56 | No violation; 2 faults stalled over 15 s, up to 16.9 s |
| d9c3d22 | The campaign, seed 9405 | 5 | 46 | No violation; 10 faults stalled over 15 s, up to 21.4 s |
| 87a0c16 | The second | 3 | 19 | No violation |
| 87a0c16 | The second | 5 | 11 | [Retained versions were lost](bugs/healthy-with-unread-corrupt-shards.md) |
| c71b228, with that fix | The second, with the same seeds | 3 and 5 | 19 and 20 | No violation |

The campaigns were not repeated on an idle machine, so the load is only the likely cause of their stalls.

## Results of release 0.5.0

One 32-core machine ran these campaigns beside the test suite, at a load average of 22 to 52. Each ran once. Those on five servers had
`--models 2000 200000 --merged`, and the one on three had `--stand-ins`. No checked model had a violation, and no stall of `default` exceeded 15 s.

| Commit | Seed | Servers | Faults | Kinds | Rounds replayed: `default` | 2,000 values | 200,000 values | Longest stall of `default` |
|---|---|---|---|---|---|---|---|---|
| 594156db | 9501 | 5 | 19 | 19 | 221 | 186 | 182 | 11.4 s, `corrupt_fragments` |
| 2e6800e0 | 9503 | 5 | 6 | 6 | 53 | 57 | 53 | 9.0 s, `paused_coordinator` |
| 2e6800e0 | 9502 | 3 | 36 | 19 | 512 | | | 8.0 s, `degraded_then_destroyed` |

| Servers | Kinds |
|---|---|
| Both | `kill`, `pause`, `power_loss`, `cluster_power_loss`, `majority_killed`, `paused_coordinator`, `killed_http_worker`, `empty_disk`, `old_disk`, `empty_disk_then_kill`, `corrupt_fragments`, `degraded_then_destroyed`, `full_disk`, `slow_disk`, `partition`, `one_way_partition`, `lost_replies` |
| 5 | `all_disks_low`, `lost_write_old_disk`, `mixed_minority`, `majority_partitioned`, `deposed_etcd_leader`, `killed_etcd`, `paused_http_worker`, `model_replaced_then_fault` |
| 3 | `killed_compute_worker`, `rollback_then_kill` |

The absent member got a new stand-in after every fault. The PyTorch model committed after every fault, but the checker does not cover it.
The named models' histories have no fault records, so the limit of 15 s does not apply to them. Their longest gaps were 18.7 and 19.4 s, including
any time without a majority; that of `default` was 17.6 s, in `lost_write_old_disk`. The other kinds, including clock skew and all topologies, were not run.
