# Generating and verifying the round benchmark's load

Figures are from 8 cores of an AMD EPYC VM that other jobs were also using.

## Problem

The reference round is 400 distinct updates of 100 MB, sent from machines that share nothing but
the layerfair API. Every timed round must be verified, afterwards, on another machine, from a few
megabytes of output per machine.

## Updates

Each block of 16,384 values is `scale * (noise window + group signal window)`, taken from pools of
a million random values. That is two vector operations: 24 ms per 100 MB update. Windows at
different offsets are linearly independent, so the Gram matrices have full rank, and the verifier
can regenerate any block by itself.

Members pass the client a zero base model, so that it sends the generated values exactly. With the
downloaded weights as the base, `(base + delta) - base` would round differently for every version,
and the verifier would need each whole model.

Wrong guess: three minority groups with -0.5 times the majority's signal were meant to conflict with
the fair mean. At 600 members their higher priority balanced the majority instead: the lowest cosine
was 0.03, no constraint was active, and the solver had no work. At -0.8 the lowest cosine is 2e-5,
which is the solver's margin.

## Verification

| Option | Output per version | Detects |
|---|---|---|
| Whole models | 100 MB | Everything. Kept as `--model-directory`, and used by `local`, for the cosine check. |
| 1,024 sampled coordinates per layer (not built) | 0.2 MB | Only errors that span about 10,000 coordinates of the largest layer. |
| **A randomly signed sum and a norm per 4,096 coordinates** | 0.13 MB | One changed value, swapped ranges, a step 0.1% too long, one update left out: each is a test. |

The checksums are linear, so the verifier compares the difference of two versions with its own
float64 step, and errors do not accumulate over rounds. The tolerance is the float32 rounding of the
weights plus 1e-4 of the step. Correct models use 2% to 5% of it.

One tolerance did not fit all layers. With `min-norm`, 600 rows and a layer of 115 parameters, a
correct model was 1.5 times outside it: that Gram matrix is singular, and the solution amplifies its
float32 rounding. Layers with fewer parameters than members now get 1e-2.

Replaying 400 live and 200 stored updates of 25M parameters takes 40 s a round.

## Synchronization

`min_updates` equals the number of live members, so the last acknowledgement closes the round. Each
participant then downloads the version and evaluates it, so the commit tells every machine that all
downloads are complete. Uploads and downloads therefore never overlap, with no other channel between
the machines. `--close-delay` pauses the rounds through the administrator's API. Holding back the last
update would need no credential, but the close would still follow an acknowledgement at once.
