# Contradictions and narrow promises in the manual of 0.3.0

A model read the manual of ce98c64, and listed 20 contradictions and 33 passages that promise less than the project's goals.
These decisions rest on reading the code, the manual and the bug records of 0.4.0. Nothing was measured for them.

## Contradictions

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

## Narrow promises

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
