# Comparing candidates in a member's loop

## Problem

A member must evaluate two more models every few rounds, with the `evaluate` and the module that it
already has. That must neither delay its update nor change its training. The options below were
chosen by argument; only the last section was run.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| When | Before training: it delays the update by two evaluations and a download. In a thread: the module and the GPU are in use. | After the upload, while the loop would wait anyway. |
| How it learns of a candidate | The headers of the version's download: a candidate is built after that, so every comparison would be a round late. The status, built first: three metadata reads. | The headers of an empty response to `GET /v1/model`, after the upload. |
| Retries | Unlimited, like the loop's others: one unreadable candidate would stop all training. | 15 s without progress, and again in the next round. |
| Where the weights go | A deep copy of the module: it doubles GPU memory, and an `evaluate` that ignores its argument would measure the wrong weights. | Into the module, whose tensors are restored from a copy in host memory. |
| Local tensors of a release | The latest: they have adapted to newer shared weights, which biases the comparison against the release, and the deployed model is one that nobody evaluated. The better of the saved and the latest: a third evaluation, and one release number would load different weights on different days. | Those with which it was evaluated as a candidate. They then improve only with the next release. |
| Discarded versions in `keep_best_of` | The reports: a restored version is downloaded before its report exists, and a stopped loop reads none. | `discarded_versions` in the status, read by the loop and at loading. |

## The last candidate

A loop with `round_count` exited after evaluating its last version. Users choose 10, 20 or 100 rounds, so a
candidate was always open then, and ten rounds gave no release at all. The loop now compares it. An
averaged candidate opens after its version, so the status has `is_candidate_due`, on which the loop
waits for up to 30 s. A Flower client receives weights only in a call, so the last version is evaluated
once more afterwards. Comparing before that version's first evaluation would delay the round's commit.

## Results

Eight rounds with and without comparisons publish the same digests, with Adam, BatchNorm, and an
`evaluate` and a training that draw from all three global generators. Over four releases, the only
further downloads were three steps, and the state directory held three copies of the model.
