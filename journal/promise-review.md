# Independent checks of the promises

The project's own checker shares code and assumptions with the product. So a model tester that wrote none of the product listed what the brief and the manual
of 0.5.0 promise, and checked a record of requests against that list. The review of the manual of 0.3.0 [follows](#the-manual-of-030).

## Method

The recorder speaks the documented HTTP API with Python's `http.client`, runs the documented commands, and applies steps with the function in `docs/encodings.md`.
The checker imports nothing from layerfair. Only the namespaces, loop disks and packet delay of the fault tests are reused. Neither program is in this repository.

- **Cluster.** Each server has its own network namespace, ext4 disk and `/dev/shm`. A power loss drops unsynced writes and empties `/dev/shm`, as a reboot does.
  All servers and the recorder shared five cores of one machine with other work, so they were overloaded. Rounds were set to 1 to 3 s.
- **Models.** Three train throughout: `default`, one with the same tensors and changing eligible members, and one with 133,000 other values. Up to three more are added and retired.
- **Members.** Ten or twelve send updates, evaluations and comparisons to random servers, and one is bound to each server. They repeat requests on two servers at once,
  reuse update and upload IDs for other content, cut and resume transfers, and send one model's update to another. Further members are invited, train, and are rotated, revoked or erased.
- **Administrators.** They roll back, release, pause, reject rounds, replace a model, publish and cancel statistics, and take backups. 30% of their changes go to two servers at once, and some are repeated much later.
- **Faults,** one at a time, in 22 kinds. On a minority: a kill, a pause, a partition, a one-way or partial partition, lost replies, 10% packet loss, a 5 Mbit/s link, 20% of the CPU time,
  a stalled, full, empty or old disk, a reverted machine, and corrupt shards. On the coordinator at a round's close: a kill, a pause and a power loss. Without a majority: kills, pauses,
  a partition of all servers, and a power loss of all.
- **Audit.** At the end a minority is destroyed, and every receipt, report, retained version and release is read from the rest. A backup from the middle of the run is then restored with `--seal-running`, and read again.

In two models, each update changes a coordinate that no other update touches. The weights therefore show what was applied, whatever the receipts and reports say.

## Promises

| ID | Promise | Source | How it was checked |
|---|---|---|---|
| P1a | An acknowledged update is in exactly one committed round, or explicitly rejected. | Brief | Final receipts against all reports. No report has an update that was refused or never sent. |
| P1b | It is never lost or applied twice. | Brief | A coordinate is zero until its update's round, and for ever after a rejection. With `strategy=average`, it changes in that round only, by the same amount as the others. |
| P1c | A receipt changes once. A repeated ID returns it, and other content gets 409. | `http-api.md` | All receipts in real-time order, over all servers. |
| P1d | An aborted or rejected round applies no update, and a superseded update has a successor. | `guarantees.md`, `health.md` | Reports and reasons. |
| P2 | Versions increase strictly, and no client gets an older one after a newer one. | Brief | Real-time order for each member, and over all members and statuses. |
| P3 | A committed round survives the loss of any minority. | Brief | Every report that was read during the run, and all retained weights, in the audit. |
| P4a | A server without a majority answers no request. | Brief, `guarantees.md` | Every request to it during a partition or outage. |
| P4b | No round is forked, also with an empty or old disk. | Brief, `guarantees.md` | One digest for each version, in downloads, statuses, reports and exports. |
| P5a | Every committed round has per-member accuracies of that exact version. | Brief | Each score is the member's first for that digest, and each saved evaluation appears. |
| P5b | It has a fairness score, and a headline that includes absent members. | Brief, `reports.md` | Jain's index, the mean and the worst 10% are recomputed. The choice of last known scores is not. |
| A1 | Rounds advance while a majority is connected, with a slow server or distant sites. | `guarantees.md`, `health.md` | Each model publishes at least two versions within 60 s of each such fault. |
| A2 | Servers rejoin and repair themselves, also after a power loss of all. | `metadata-recovery.md` | All are `healthy` within 150 s, without an operator. |
| R1 | P2 to P5 hold for releases. | `releases.md` | Order, digests, reports and scores, as for versions. |
| R2 | A candidate is decided by rules 2 to 6. | `releases.md` | [Separately](#release-decisions). Under faults, only that each winner was better than its predecessor. |
| O1 | A change with a `request_id` happens once, and has one audit entry. A retry gets the first outcome. | `operations.md` | All attempts against the audit log, the rollbacks and the releases. |
| O2 | A rollback publishes the earlier weights as a new version. | `operations.md` | Digests. |
| M1 | One model's update, receipt or weights never count in another. | `models.md` | Refusals, and the coordinates, which are unique over both models. |
| M2 | Only eligible members use a model, and a removed one loses its pending update. | `models.md` | Every answer against the lists that were in force during the request. |
| M3 | A retired model answers 410, and keeps its receipts. | `models.md` | Requests after the acknowledgement, and P1a. |
| S1 | A revocation or rotation applies at once, and a revocation discards the pending update. | `operations.md` | Every answer against the credentials that were valid during the request. |
| S2 | A member reads anonymous reports, and no administrative route. | `guarantees.md`, `reports.md` | No other ID appears, and the listed accuracies are the others'. One route is tried. |
| I1 | An invitation works once, expires, and gives no access before its approval. | `enrollment.md` | Three credentials redeem each on three servers at once. |
| X1 | A contribution is durable and counts once, and a revoked member's is deleted. The result equals that of the pooled rows. | `statistics.md` | Recomputed from the rows to 1e-9, while contributions race with the publication. |
| X2 | A result is published once. | `statistics.md` | Publications race with each other and with cancellations. All readers get one result. |
| E1 | An erasure finishes after 40 to 50 rounds and a rewrite, and removes the ID. | `erasure.md` | Within 120 s of round 50. No later report, audit entry or list has the ID. Disks are not searched. |
| B1 | A backup during training is complete. | `backups.md` | `sha256sum`, the committed weights, and the restore of one. |
| B2 | A restore keeps reports, receipts, P2, revocations, eligible members and retirements, and seals the old servers. | `backups.md`, `models.md` | The second audit. |
| T1 | Resumed downloads and steps give the published digest. | `http-api.md`, `encodings.md` | SHA-256 of every assembled model. |
| T2 | A resumed upload never mixes two files. | `http-api.md` | A wrong prefix is refused, and the coordinates. |
| H1 | Errors are problem details with a code, and 429 and 503 have `Retry-After`. | `http-api.md` | Every error. A 500 fails the check. |

These promises were **not checked** here. The test suite or the named page covers them.

| Promise | Source |
|---|---|
| Fairness, steps without conflicts, fading history and stand-ins | Brief, `fairness.md`, `stand-ins.md` |
| 600 members and 25 million parameters in ten minutes | Brief, `performance.md` |
| Wrong clocks, damaged metadata files, and the waits that need an operator | `guarantees.md` |
| Rule 1, absent and new members, manual approval, and the regression guard | `releases.md` |
| Challengers, promotion, and the sharing of resources | `models.md` |
| Moves, machine replacements, upgrades, encrypted backups, and restores without `--seal-running` | Their pages |
| What statistics and anonymous reports disclose, and differential privacy | `statistics.md`, `reports.md`, `privacy.md` |
| The Python client, quantized uploads, the adapters, scorers and the dashboard | `members.md`, `deploying.md`, `dashboard.md` |

## Runs

Each ran once. A stall is the longest time without a new version of one of the three models, during a fault that left a majority.

| Commit | Servers | Round trip between three sites | Faults | Requests | Acknowledged updates | Rounds | Stalls over 15 s | Longest | Failed checks |
|---|---|---|---|---|---|---|---|---|---|
| 3293254b | 3 | | 1 | 3,254 | 346 | 50 | 0 | 10.1 s | M3 |
| 3293254b | 3 | | 19 | 29,991 | 3,531 | 609 | 0 | 10.9 s | B2, and E1 as first written |
| 3293254b | 5 | 40 ms | 10 | 25,071 | 2,882 | 404 | 0 | 10.9 s | M3, and E1 as first written |
| ba711f39 | 5 | 80 ms | 7 | 12,024 | 1,391 | 181 | 4 | 30.0 s | None, but it was stopped during the restore |
| 9813c77a | 3 | | 22 | 26,159 | 2,997 | 511 | 0 | 10.7 s | None |
| 9813c77a | 5 | | 13 | 22,635 | 2,706 | 293 | 2 | 24.7 s | E1, for one erasure |
| fc57af97 | 5 | 80 ms | 6 | 11,112 | 1,247 | 175 | 1 | 15.4 s | None |

The last three are of the final servers, except that the dashboard's style and one case of a restore changed between their commits. One more run with 80 ms was abandoned unchecked,
because the recorder's timeouts of 3 and 6 s were too short for it.

The checker has 77 checks. Each of 79 alterations of a record must fail the check that it targets, and every check has one. All were detected in both records of 9813c77a.

### Release decisions

Sixteen members sent random scores near the thresholds for 300 candidates, on one server of 9813c77a. Five of them had no AUC. A separate implementation of rules 2 to 6 predicted every outcome and its rule:
117 wins, and 57, 101, 11 and 14 losses by rules 3, 4, 5 and 6. Leaving out any one of ten clauses gave 2 to 48 mismatches, so the record exercises each.
The manual did not define "beyond chance" or how excused falls combine, so the tester took those definitions from the source. The manual now has them.

### The fault campaign and the file sweep

On fc57af97, `--servers 3 --seed 3901 --merged --stand-ins` ran 17 faults and 18,424 requests without a violation. The longest stall of the first 16 was 6.1 s. After the 17th, a model replacement, it
timed out waiting for a stand-in. A replacement deletes the references, as documented, and the campaign's absent member sent no new one. Such campaigns now omit replacements by default; this one was not repeated.

Sixteen cases of the sweep passed on that commit, with `etcd-3.5/3/(stopped|peers-down)/(all|etcd-log|etcd-database|shards)/(flip|revert)`. The `running` cases were stopped for lack of time, after one had passed.

## Findings

| Finding | Wrong | Outcome |
|---|---|---|
| After a retirement, another server still answered a download with 200 or 204. | The product | Fixed in b5646243. |
| A restore made a removed member eligible again. | The product; a known issue | Fixed in fad8e5be. |
| An erasure took 42 to 48 rounds on an idle server, against "about 40". | The manual | It says 40 to 50. E1 first allowed only 50 rounds, and now 120 s more for the rewrite. |
| On five servers, one erasure finished 144 s after round 50, in round 80. | Neither: the limit is the tester's | An erasure finishes with one pass over all models that finds nothing. The coordinator changed every 15 to 70 s, and all seven finished together, 95 s after its last change. |
| A model had no new version for 24.7 s while the coordinator's disk stalled. | Neither | That server was replaced after about 17 s, within the documented time to detect a slow one. The other long stalls were not analysed. |
| A 429 was counted as a missing report. | The checker | The recorder had exceeded the documented concurrency, and its retries succeeded. |
| The latest version after a restore had unknown weights. | The checker | It was an uncommitted round, computed again. The check now compares the first new version with the backup's. |
| An altered record with a repeated rollback passed. | The checker | It had excused any extra rollback in a run with an aborted round. |

With 80 ms between sites, the median acknowledgement took 1.6 s and the median status 3.3 s, in the abandoned run. The overload and the distance were not separated.

## The manual of 0.3.0

A model read the manual of ce98c64, and listed 20 contradictions and 33 passages that promise less than the project's goals.
These decisions rest on reading the code, the manual and the bug records of 0.4.0. Nothing was measured for them.

### Contradictions

| | Contradiction | Decision |
|---|---|---|
| 1 | A step conflicts with no update, but may with relaxed members and unrounded values. | The exception stays: two opposite updates admit no step. Each summary states it. |
| 2 | Partitions and old disks break no promise, but one of each could lose writes. | [Fixed](bugs/old-disk-votes.md), except for a revert with memory, which is open. |
| 3 | Corrupt files are tolerated, but a damaged value could be returned for a minute. | [Fixed](bugs/corrupt-metadata-spreads.md) by checksums. Lost keys, older values and [flipped revisions](bugs/flipped-revision-acknowledges-lost-update.md) fail the confirmation by a second server. |
| 4 | Every round has scores, but one before a rollback could have none. | A rollback [waits](bugs/round-before-rollback-has-no-scores.md) up to 10 s. Without a bound, a broken version would stop training. |
| 5 | Rounds advance with a majority, but one can fail until it is rejected. | Any such failure is a bug, and rejection is the recovery. The guarantees name it. |
| 6 | A restore revives nothing revoked, but only for changes recorded in one directory. | Fixed for kits on one machine, and while an old server is ready. [Open](bugs/restore-revives-revocation-with-another-kit.md) for the rest. |
| 7 | Norms are bounded by 2 medians, or by 10. | Both: 2 in the mean update, 10 in the typical norm, layers and buffers. The settings say so. |
| 8 | Only relaxed members are made worse off, but absent ones are forgotten. | The claim was false. Forgetting is [open](bugs/long-absence-release-falls.md). |
| 9 | A negated update blocks nothing, but none of three members is relaxed. | The code relaxes none of three. The manual says so. |
| 10 | A server that cannot store fails `/readyz`, but a full disk is not listed as a cause. | It fails if it reaches no majority to store on. The changelog says so. |
| 11 | `healthy` means no problem, except `settings_mismatch`. | That server uses the agreed settings. The definition names the exception. |
| 12 | `export --best` writes the release, unless releases have stalled. | [Fixed](bugs/x12-export-best-is-worse-than-release.md): only for a higher headline or a replaced model. |
| 13 | Only an administrator releases under manual approval, but a replaced model is released at once. | The code keeps the stronger promise, and the manual states it. |
| 14 | Uploads continue during an index rebuild, but wait after a restore. | Both: a server asks its peers, and after a restore none has an index. |
| 15 | An emptied server rejoins, but not among one or two. | No majority remains. The manual points to a restore. |
| 16 | A replacement revokes a certificate, but needs a majority, and etcd kept its connections. | The connections are [fixed](bugs/replaced-machine-keeps-etcd-connection.md). One or two servers need a restore. |
| 17 | A replay agrees within a level, but differences add up, and its example had another `max_staleness`. | The example is [fixed](bugs/documented-replay-differs.md). The bound is for one round. |
| 18 | Three data sets end within 3 points of averaging, or within 2 of FedAvg. | The [results](fairness-results.md) are +0.6, +2.0 and -2.0 against FedAvg. Both pages say 2. |
| 19 | With noise, layerfair is worse than FedAvg, but one figure is +0.7 ± 2.2. | The sentence follows the table. |
| 20 | No stall exceeded 13 s, but some did. | They are different runs, and the manual lists both. The longer stalls, on overloaded machines, are unexplained. |

### Narrow promises

A **limit** is one that no fix can remove. A **choice** could be changed by a feature or a setting, and breaks no guarantee.

| | Passage | Decision |
|---|---|---|
| 1 | A restore loses everything after the backup. | Limit: only the lost servers had it. |
| 2 | More than a minority of damaged disks, or an ignored `fsync`, loses data. | Limit of a majority quorum. |
| 3 | A reverted disk can go unnoticed. | Bug; contradiction 2. |
| 4 | A damaged value can be returned for a minute. | Bug; contradiction 3. |
| 5 | An acknowledged update can be superseded, rejected or rolled back. | Choice: its receipt or a report says so. |
| 6 | Updates are quantized. | Choice: the member can send float32. |
| 7 | Overlapping downloads are not ordered. | [Fixed](bugs/older-download-returns-last.md) in the Python client. A server cannot order arrivals. |
| 8 | A restore can reuse version numbers. | Bug, [fixed](bugs/second-restore-lowers-versions.md). Limit where no input of the restore records the numbers. |
| 9 | Repair and scrubs take time, and old weights expire. | The first is a limit, and the others are settings. |
| 10 | Copies of server directories can form a second cluster, and old servers accept kits after a restore. | Limit: [isolated copies](bugs/unused-copies-form-second-cluster.md) look like a first start. The second is [open](bugs/old-servers-accept-kits-after-restore.md). |
| 11 | A round can commit without scores. | Bug; contradiction 4. |
| 12 | Scores cover only those who evaluated. | Limit. Headlines that [omitted members](bugs/release-headline-omits-absent-members.md) were bugs, and are fixed. |
| 13 | Accuracies are self-reported. | Limit: the data never moves. |
| 14 | Members see the others' accuracies rounded and unnamed. | Choice: `report_visibility`. |
| 15 | `verify` shares code with the product and omits features; Flower strategies are not durable. | Choice of scope. |
| 16 | Servers read updates, and store them unencrypted. | Choice: resolving conflicts needs individual updates. Encryption at rest would be a feature. |
| 17 | Updates reveal rows, and writes through a retained pointer went unnoticed. | Limit without noise. The second is a bug, [fixed](bugs/retained-pointer-leak.md). |
| 18 | Differential privacy covers only single training rows. | Limit of DP-SGD. |
| 19 | Anonymous reports allow inferences. | Exact and [late](bugs/k38-late-member-scores.md) class scores were bugs, and are fixed. The rest follows from publishing each accuracy. |
| 20 | Revocations can be lost or late, and a server or imported authority is trusted. | Bugs; contradictions 6 and 16. The trust is a choice. |
| 21 | The worst 10% stay below pooled data, and the largest members pay. | A trade-off, with [open shortfalls](bugs/benchmark-shortfalls.md). |
| 22 | Adam's weight changes, noise and missing evaluations reduce the gain. | Limits of what is sent. The loss under noise is among those shortfalls. |
| 23 | A dishonest member can cost over 2 points. | Bug, [open](bugs/dishonest-member-costs-over-two-points.md). |
| 24 | Versions overfit, and a release can lag, harm a member or miss the best version. | Overfitting is [fixed](bugs/latest-version-overfits.md). [Harm](bugs/k4-candidate-ruins-one-member.md) and [missed peaks](bugs/good-version-misses-peak.md) are open. The lag is a limit. |
| 25 | Absent members are partly forgotten. | Bug; contradiction 8. |
| 26 | A step can conflict with relaxed or absent members, and with unrounded values. | Limit; contradiction 1. Servers have neither current gradients of absent members nor unrounded values. |
| 27 | Layers can be merged or blocked, and training stops at a Pareto-stationary model. | Limit of steps without conflicts. Blocking by [inverted labels](bugs/inverted-labels-block-small-model.md) is open. |
| 28 | Rounds wait for updates, an evaluation or quota, and can keep failing. | The evaluation follows from P5, and two are settings. See contradiction 5. |
| 29 | Busy hangs, overload, moves and restores delay rounds. | Limit: a busy hang looks like work. [Abandoned solves](bugs/long-solve-never-published.md) were a bug, and are fixed. |
| 30 | Releases stall without evaluations, and loops retry or wait without limit. | A limit, and a choice. |
| 31 | Upload IDs can mix files; offline loads, local tensors and late updates have limits. | The first is a bug, [fixed](bugs/reused-upload-id-mixes-files.md). An offline member cannot learn of a rollback, and the rest are choices. |
| 32 | An upgrade is undone only by a restore, and old releases lack records. | Limit: released code cannot change. That restore's failure is [fixed](bugs/way-back-refuses-roster.md). |
| 33 | Some platforms, browsers and etcd versions are untested. | Neither: the manual says what was run. |
