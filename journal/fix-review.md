# A second test of the fixes for the bugs of 0.4.0

A model tester that wrote none of these fixes tried other inputs than their tests use, on real servers where one is involved, with two cores.
Features that are newer than a fix, such as named models, were the first thing tried.

**Off** means that the tester disabled the fix by changing one expression, and the test failed. That was so for all 21 that were tried.
**Script** means that the bug's original reproduction passes, after `cluster activate` and `member confirm` were added where they are now required.

## What broke

| Fix | Input | Result |
|---|---|---|
| [Overshoot](bugs/step-overshoots-on-pretrained-features.md) | A hidden width of 256, and 16 other variants | **Open.** The script passes, but the loss rose 2 to 6 times in 9 of the 16. It now has a test that is expected to fail. |
| [Graphs with noise](bugs/exported-copy-evaluated-with-dropout.md) | 8 kinds of noise in 5 kinds of graph | `torch.normal` was accepted. [Fixed](bugs/normal-noise-taken-for-normalization.md). |
| [Primary metric](bugs/report-hides-member-at-chance.md) | 16 forms of output, five of them in 4 precisions, against scikit-learn | Probabilities below 1.2e-7 tied. [Fixed](bugs/tiny-probabilities-tie.md). |
| The same | Flower clients that name it `AUC` or `roc_auc` | It was not the primary metric. [Fixed](bugs/flower-auc-under-another-name.md). |
| [Large text on a phone](bugs/dashboard-six-faults.md) | 320 px with 24 px text, and 375 px with 32 px | **Open.** Every page is 15 and 71 px too wide. The test's 360 px with 24 px fits. The cause was not found. |

The three new fixes are the tester's own; [another tester](#the-remaining-fixes) tried them. A value that `torch.fx` drew once while tracing is a constant, and is not detected.

## What held

| Bugs | Test | Checks | Other inputs |
|---|---|---|---|
| [Members at chance](bugs/report-hides-member-at-chance.md) | `test_primary_metric.py` | Off, script | Fraud rates of 0.1% to 5%, an inverted member, and 11 of 20 without fraud, in three metrics. The report, status, model list and gauges named the metric, and all three bad members were behind. |
| [Late members' scores](bugs/late-large-member-score.md), [also by revision](bugs/k38-late-member-scores.md), and [a new member's](bugs/equal-scores-give-new-member-score.md) | `test_visibility.py` | Off, script | Two deployments that differ only in the others' row counts, confusion matrices, named scores and unrounded AUCs. They had late and failed evaluations, candidates, a revocation and a rollback. Of 10,596 values in a member's routes, commands and release export, only times and addresses differed. Losses were equal, because they change the weights. |
| [Copied directories](bugs/unused-copies-form-second-cluster.md) | `test_activation.py` | Off | Two of three servers from copies of before and after the activation, with the third paused and then running, and `--never-started`. All answered 503. With an intact majority, a copy joined and refused the revoked member. |
| [Old servers](bugs/old-servers-accept-kits-after-restore.md) | `test_superseded_servers.py` | Off | 159 combinations of route, method and model on a sealed and a returning site. Two uploads, an evaluation and a revocation that began before the seal. An invitation. All got 503, except `/healthz` and the API's description. |
| [Revocations](bugs/restore-revives-revocation-with-another-kit.md) | The same | Off, script | A member and a worker revoked through HTTP got 401 on every protected route. A model added during the suspension, and a restore of a suspended deployment, gave 503. A second restore from the old directory sealed the first. |
| [Rehearsals](bugs/rehearsal-check-misses-addresses.md) | The same | Off | Four real kits on a rehearsal and its kit on production got 401. Their backups cannot be exchanged. A rehearsal of a restored deployment sealed nothing. |
| Version numbers: [second restore](bugs/second-restore-lowers-versions.md), [short rounds](bugs/remote-round-seconds-reuses-versions.md), [server's clock](bugs/restore-trusts-server-clock.md) | `test_restored_versions.py` | Off; script of the first | Named models, a sealed site's backup, and a server an hour ahead. Numbers rose. |
| [Replacements](bugs/offline-replace-reuses-generation.md) | `test_prepared_replacements.py` | | Two copies at once got generations 1 and 2. With a paused majority, the command changed no file. |
| [The curl member](bugs/curl-member-accepts-older-release.md) | `test_curl_releases.py` | | It took release 900,000,001,001, and then refused the old site, though by its certificate. |
| [Unread shards](bugs/healthy-with-unread-corrupt-shards.md) | `test_shard_repair.py` | Off | All 16 shards of two models on a stopped server: last byte flipped, halved, emptied, or replaced by another's. Each was intact when `cluster wait` returned. |
| [Damaged](bugs/damaged-leader-and-its-copy-serve.md) and [reverted](bugs/disk-reverted-within-a-record-votes.md) metadata | `test_database_copies.py`, `test_recorded_log_index.py` | | Only four cases of the file sweep with seed 77: etcd's database and log, flipped and reverted, while a peer lags. Not the upgrade from 0.3. |
| [Mixed uploads](bugs/reused-upload-id-mixes-files.md) | `test_partial_uploads.py` | Off, script | 14 cases: other files, offsets, members and models, flipped bits, and concurrent requests. Whatever was acknowledged was one whole file. |
| [Skipped noise](bugs/resumed-iterator-uploads.md), [the budget](bugs/refused-updates-exceed-privacy-budget.md) | `test_torch_noise.py`, `test_torch_loop_accounting.py` | Off, script | A kept `enumerate`, gradients, NaN, a function that raises, and restarts with `once`. Every upload was the function's result, and none exceeded the budget. |
| [Masks as labels](bugs/invalid-labels-replaced-by-mask.md) | `test_torch_ambiguous_outputs.py` | Off | 23 forms of batch were right or refused, but for one: `(x, flag, y)` with `forward(x)` scores the flag, since the manual says that later items are ignored. |
| [Undeclared ties](bugs/undeclared-tie-separated.md) | `test_ambiguous_ties.py` | | Vectors, bfloat16, three copies, `models add` and `model replace` were refused. Reshaped and transposed copies count as separate. |
| [Aborted rounds](bugs/round-before-rollback-has-no-scores.md) | `test_broken_versions.py` | Off | In a named model. A release, rollback and copy of that version were refused. |
| [Summary pages](bugs/summary-page-is-empty-after-restore.md), [best version](bugs/one-row-decides-best-version.md), [added again](bugs/readded-member-lacks-last-known-scores.md), [refused members](bugs/refused-member-shown-as-absent.md) | `test_restored_history.py`, `test_best_version.py`, `test_last_known_scores.py`, `test_refusal_records.py` | Script of the last | Each in a named model: limits of 1 to 3, the AUC of one positive row, a revocation for a round, and an invalid file. |
| [`min_cosine`](bugs/invariant-test-checks-rejected-updates.md) | `test_gram_precision.py` | | In 150 rounds with norms over 8 decades, its error was at most 1e-7. |
| [Obsolete tensors](bugs/checkpoint-with-obsolete-tensor.md) | `test_torch_checkpoints.py` | Script | Published files of two MiniLMs, DINOv2, Whisper and ResNet-50 joined, three of them as the error says. |
| [Long `TMPDIR`](bugs/long-temporary-directory-stops-server.md) | `test_temporary_directories.py` | Off, script | 75, 76 and 215 bytes, and 91 bytes of non-ASCII text. |
| [CPU starvation](bugs/cpu-starvation-stops-rounds.md) | `test_timeouts.py` | | Three servers and 24 busy loops on two cores: rounds of 31 and 35 s, and 53 s with one server killed. |
| [The dashboard](bugs/dashboard-six-faults.md) | Seven tests, which pass in Chromium | | Recall at an alert rate, with a failed, an absent and a one-class member, a negative loss, and two rollbacks. A late evaluation showed after 4 s. No other comparison was tried. |

## The remaining fixes

Another model tester tried the remaining fixes and the three new ones, with four cores. It disabled none. The first tester had disabled those for dropped transfers,
SIGTERM, the export's format, defragmentation, local tensors and the repeated candidate.

| Fix | Other inputs | Result |
|---|---|---|
| [The first release](bugs/first-release-worse-than-initial-model.md) | Eight harmful loss curves, five attendances and two intervals, in `FairAggregator` | **Open.** It held in all 192 runs with full attendance. With 10% or 25%, a worse version was released in 60 of 128. |
| [Graphs with noise](bugs/normal-noise-taken-for-normalization.md) | 12 normalizations and 7 kinds of noise, in three kinds of graph | **Fixed again.** InstanceNorm with statistics, and `gumbel_softmax` and `nn.init.normal_` in `torch.fx`, were accepted. |
| [Flower's AUC](bugs/flower-auc-under-another-name.md) | 17 sets of metrics | **Fixed again.** `auc` was omitted after 16 other scores. `ROC-AUC`, `auc_roc` and an integer AUC are not recognized. |
| [Tiny probabilities](bugs/tiny-probabilities-tie.md) | Sigmoid and softmax, four precisions, and logits around -80 to 20, against scikit-learn | Held near 0. Float64 sigmoids of logits around 20 tie, as float32 ones do: 0.5 instead of 0.936. |
| [Expired local tensors](bugs/rollback-keeps-broken-local-tensors.md) | A float64 module with local BatchNorm, and a truncated, an empty and a deleted file | The first two were refused. **A file that was deleted by hand is silently replaced by the next one.** |
| [A new member's local tensors](bugs/new-member-starts-untrained.md) | The same module, and a rollback to before it joined | Held. They came from the restored version. |
| [`--accept-rollback`](bugs/accepted-rollback-reuses-versions.md) | One server, and two of three. The command twice, a kill during the start, a named model, and a revoked administrator | Held. Only 503 before the restore; then higher versions, and 401 for both revoked kits. |
| [A reused path](bugs/reused-path-links-rehearsal.md) | Production restored to a renamed rehearsal's path, and then to the deleted source's path, while the rehearsal changed its access list | Held. Only production's revocation counted, and no administrator of the rehearsal appeared. |
| [`islice` and `zip`](bugs/sliced-rounds-discard-completed-training.md) | Seven forms, with a reused iterator, a step of 2 and `strict=True` | Held. A training was uploaded exactly if the iterator was called again. |
| [Ties](bugs/one-member-unties-weights.md) and [buffers](bugs/one-member-changes-constant-buffer.md) | Models that 0.1.0, 0.2.0 and 0.3.0 imported and trained: three tied tensors of 280,000 values, a second tie, and a frozen BatchNorm | Held. Every server refused one differing value, and one member of seven changed no constant buffer. |
| [The upgrade from 0.3](bugs/disk-reverted-within-a-record-votes.md) | Three servers killed and upgraded in turn during uploads, and then one killed again | Held. All 47 acknowledged updates were committed. No disk was reverted. |
| [Dropped transfers](bugs/dropped-transfers-hold-slots.md), [long polls](bugs/waiting-readers-starve-training.md) | 12 silent connections of each of seven kinds, with ranges, evaluations, one update ID and two models | Held. An upload, a download and a poll together took at most 4.1 s, with no 429. |
| [SIGTERM](bugs/local-cluster-hangs-on-sigterm.md) | 20 signals, SIGINT too, and a paused and a killed server | Held. It exited within 6 s and left no process. Three earlier signals came before any server had started. |
| [Defragmentation and prerequisites](etcd-defects.md) | etcd 3.5.30 at a quota of 6 MiB, with two kills when a defragmentation was logged. Stubs that print five other versions | Held. All 304 acknowledged keys were on each server. Each version was refused with its cause. |
| [A repeated candidate](bugs/replaced-model-repeats-candidate.md) | `model replace` on a server, which was killed after the first loss | Held. The good version was proposed once, and the fourth candidate won. |
| `decided_version` | A server and `FairAggregator` in the same 33 rounds, with won, lost and unanswered candidates, and delays of 0 and 2 rounds | Equal in every round. |
| [Sketched lengths](bugs/sketched-step-size-error.md) | Correlated updates that reverse, two groups, heavy tails, and half attendance for 30 rounds | At most 1.2%, within the known issue's 2%. |

The two second fixes have had no other tester. No other input was tried for [the export's format](bugs/export-lacks-format.md), rule 1 of the releases, or the advice on `ca.pem`.

## Whether the open findings had a failed attempt

| Finding | Its record |
|---|---|
| [A narrow cone](bugs/narrow-cone-blocks-layer.md) | A measured attempt, which only moved the threshold. |
| [A damaged leader](bugs/damaged-leader-and-its-copy-serve.md) | None for the open part. The failed attempt concerns the part that is fixed, and the repair that it names was not built. |
| [Tiny updates](bugs/tiny-update-conflicts.md) | None. It names a fix that was not built, and the guarantee was redefined. |
| [Sketched lengths](bugs/sketched-step-size-error.md) | Two fixes that reduced the error, and no attempt at the remainder. |

None of the four argues that no fix exists.

The script of [tiny updates](bugs/tiny-update-conflicts.md) still fails, as the known issues say. That of [exact accuracies](bugs/anonymous-report-exact-accuracy.md)
fails because it takes any unrounded mean for a leak. The mean is now that of the rounded scores, and the worst member read 0.712 for 0.7125.
