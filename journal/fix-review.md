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

The three new fixes are the tester's own, and have had no second tester. A value that `torch.fx` drew once while tracing is a constant, and is not detected.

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

## No other input tried

| Checks | Bugs |
|---|---|
| Off and script | [Dropped transfers](bugs/dropped-transfers-hold-slots.md), with 24 MB; [SIGTERM](bugs/local-cluster-hangs-on-sigterm.md); [the export's format](bugs/export-lacks-format.md) |
| Off | [Defragmentation](etcd-defects.md); [expired local tensors](bugs/rollback-keeps-broken-local-tensors.md); [a new member's](bugs/new-member-starts-untrained.md); [a repeated candidate](bugs/replaced-model-repeats-candidate.md) |
| Script | [Long polls](bugs/waiting-readers-starve-training.md); etcd's upgrade prerequisites; [untied weights](bugs/one-member-unties-weights.md) and [constant buffers](bugs/one-member-changes-constant-buffer.md), but not in a model from before 0.4.0; [sketched lengths](bugs/sketched-step-size-error.md) |
| Read | One `decided_version` for servers and simulator; rule 1 of the releases; the advice on `ca.pem` |
| None | [`--accept-rollback`](bugs/accepted-rollback-reuses-versions.md); [a reused path](bugs/reused-path-links-rehearsal.md); [the first release](bugs/first-release-worse-than-initial-model.md); [`islice`](bugs/sliced-rounds-discard-completed-training.md) |

The script of [tiny updates](bugs/tiny-update-conflicts.md) still fails, as the known issues say. That of [exact accuracies](bugs/anonymous-report-exact-accuracy.md)
fails because it takes any unrounded mean for a leak. The mean is now that of the rounded scores, and the worst member read 0.712 for 0.7125.
