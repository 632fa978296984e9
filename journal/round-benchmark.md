# Generating and verifying the round benchmark's load

Unless a section names its machine, figures are from 8 cores of an AMD EPYC VM that other jobs were also using.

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

## The CPU roofline

It is computed from the measured cost per byte of copies, encryption, hashing, erasure coding and writes, for nine servers. An upload needs 27 ms, so 400 need 11 core-s.
The Gram matrix needs about 10 core-s at 128 integer products a cycle, one pass 0.6, and building the model under 0.1. The sum, about 21 core-s, omits metadata, supervision and downloads.

## 0.4.0 (cd14299) against 0.5.0 (36f4af1)

[Performance](../docs/performance.md#method) has the command. Three alternating runs each, on an otherwise idle 32-core AMD EPYC VM
with 128 GiB on a shared host. All 24 models matched the float64 reference (largest error 0.60 of the tolerance). In round 4, the coordinator and one more server
were killed 0.56-0.69 s after the close, so that round's uploads say nothing about a failure.

Healthy rounds 2 and 3:

| Median (range) | cd14299 | 36f4af1 | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Servers' CPU (core-s) | 325 (286-352) | 273 (227-282) | 0.84 | no |
| Close to publication (s) | 4.46 (4.04-5.41) | 3.79 (2.89-4.51) | 0.85 | yes |
| Close to first response (s) | 4.54 (4.13-5.48) | 3.88 (2.97-4.58) | 0.85 | yes |
| Close to whole download (s) | 5.06 (4.52-5.88) | 4.87 (3.41-5.23) | 0.96 | yes |
| Acknowledgement p99 (s) | 2.77 (1.00-9.49) | 3.71 (1.09-5.04) | 1.34 | yes |
| Uploads (s) | 17.36 (12.18-25.51) | 16.97 (12.34-26.93) | 0.98 | yes |
| Whole round (s) | 22.84 (17.45-31.68) | 22.52 (16.92-30.99) | 0.99 | yes |
| Peak memory of a server (GB) | 2.03 (1.52-2.19) | 1.97 (1.59-2.02) | 0.97 | yes |

Round 4, with two servers killed:

| Median (range) | cd14299 | 36f4af1 | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Servers' CPU (core-s) | 368 (367-382) | 302 (266-348) | 0.82 | no |
| Close to publication (s) | 11.64 (11.48-14.01) | 8.46 (8.06-11.10) | 0.73 | no |
| Close to first response (s) | 11.74 (11.57-14.14) | 8.61 (8.17-11.22) | 0.73 | no |
| Close to whole download (s) | 12.17 (12.03-14.63) | 9.22 (9.00-12.04) | 0.76 | yes |
| Acknowledgement p99 (s) | 5.82 (4.49-9.70) | 4.40 (2.59-8.54) | 0.76 | yes |
| Uploads (s) | 18.67 (16.71-22.35) | 16.48 (13.35-22.50) | 0.88 | yes |
| Whole round (s) | 31.20 (29.02-37.46) | 25.79 (23.04-35.06) | 0.83 | yes |
| Peak memory of a server (GB) | 1.99 (1.99-2.11) | 2.01 (1.99-2.18) | 1.01 | yes |

Every target is missed. The CPU time fell 1.2 times, against a target of 3. A healthy round's first response came 1.2 times as soon, against 2.5, which is within the spread, and
the whole download is a tie. With two servers killed, that download took 76% of the time of 0.4.0, against 40%.
In the order of execution, the vCPUs waited 226, 73, 30, 7, 3 and 2 s for the host, in runs of about 5,400 core-s. That favors 36f4af1 in the first two pairs.

| Commit | Run | Round | Servers' CPU (core-s) | Close to publication (s) | Close to first response (s) | Close to whole download (s) | Acknowledgement p99 (s) | Uploads (s) | Whole round (s) | Peak memory of a server (GB) |
|---|---|---|---|---|---|---|---|---|---|---|
| cd14299 | 1 | 1 | 322.21 | 3.41 | 3.51 | 4.66 | 2.35 | 18.79 | 25.27 | 1.32 |
| cd14299 | 1 | 2 | 327.96 | 4.60 | 4.68 | 5.20 | 1.51 | 14.93 | 20.46 | 1.59 |
| cd14299 | 1 | 3 | 348.04 | 4.52 | 4.60 | 5.35 | 5.57 | 19.78 | 25.23 | 2.00 |
| cd14299 | 1 | 4 | 382.00 | 14.01 | 14.14 | 14.63 | 9.70 | 22.35 | 37.46 | 1.99 |
| 36f4af1 | 1 | 1 | 200.35 | 2.28 | 2.52 | 3.33 | 1.23 | 12.00 | 15.47 | 1.31 |
| 36f4af1 | 1 | 2 | 275.49 | 4.20 | 4.33 | 5.23 | 4.53 | 17.17 | 22.74 | 1.69 |
| 36f4af1 | 1 | 3 | 275.81 | 3.80 | 3.91 | 4.87 | 3.57 | 14.47 | 19.92 | 2.02 |
| 36f4af1 | 1 | 4 | 347.72 | 11.10 | 11.22 | 12.04 | 8.54 | 22.50 | 35.06 | 1.99 |
| cd14299 | 2 | 1 | 245.13 | 3.03 | 3.12 | 3.64 | 1.62 | 13.31 | 17.21 | 1.28 |
| cd14299 | 2 | 2 | 285.61 | 4.29 | 4.38 | 4.85 | 1.00 | 12.18 | 17.45 | 1.52 |
| cd14299 | 2 | 3 | 352.13 | 4.41 | 4.48 | 4.93 | 9.49 | 25.34 | 30.91 | 2.19 |
| cd14299 | 2 | 4 | 366.76 | 11.48 | 11.57 | 12.03 | 4.49 | 16.71 | 29.02 | 2.11 |
| 36f4af1 | 2 | 1 | 196.55 | 2.07 | 2.18 | 2.87 | 1.08 | 12.30 | 15.39 | 1.25 |
| 36f4af1 | 2 | 2 | 226.96 | 3.25 | 3.36 | 3.85 | 1.09 | 12.34 | 16.92 | 1.59 |
| 36f4af1 | 2 | 3 | 281.91 | 3.77 | 3.85 | 4.86 | 5.04 | 22.51 | 27.76 | 1.94 |
| 36f4af1 | 2 | 4 | 266.10 | 8.46 | 8.61 | 9.22 | 2.59 | 13.35 | 23.04 | 2.01 |
| cd14299 | 3 | 1 | 227.66 | 3.08 | 3.16 | 3.63 | 1.27 | 11.76 | 15.59 | 1.21 |
| cd14299 | 3 | 2 | 322.19 | 5.41 | 5.48 | 5.88 | 3.83 | 25.51 | 31.68 | 2.07 |
| cd14299 | 3 | 3 | 304.52 | 4.04 | 4.13 | 4.52 | 1.71 | 12.85 | 17.73 | 2.06 |
| cd14299 | 3 | 4 | 368.50 | 11.64 | 11.74 | 12.17 | 5.82 | 18.67 | 31.20 | 1.99 |
| 36f4af1 | 3 | 1 | 176.59 | 2.15 | 2.25 | 3.01 | 1.12 | 11.68 | 14.82 | 1.32 |
| 36f4af1 | 3 | 2 | 261.42 | 2.89 | 2.97 | 3.41 | 3.85 | 26.93 | 30.99 | 2.01 |
| 36f4af1 | 3 | 3 | 270.56 | 4.51 | 4.58 | 5.10 | 3.11 | 16.77 | 22.30 | 2.02 |
| 36f4af1 | 3 | 4 | 302.34 | 8.06 | 8.17 | 9.00 | 4.40 | 16.48 | 25.79 | 2.18 |

## An earlier comparison: 0.4.0 against 9ac35c2

The command was the same.
Three alternating runs each, with no warm-up run, on an otherwise idle 32-core AMD EPYC VM with 128 GiB on a shared host, with etcd 3.4.23.
All six runs exited 0, and all 24 models matched the float64 reference (largest error 0.60 of the tolerance).
In round 4, the coordinator and one more server were killed 0.55-0.74 s after the close.

### Healthy rounds 2 and 3 (six values per commit)

| Median (range) | cd14299 | 9ac35c2 | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Servers' CPU (core-s) | 337 (281-433) | 263 (216-317) | 0.78 | yes |
| Close to publication (s) | 5.39 (3.48-7.10) | 3.85 (3.31-4.57) | 0.71 | yes |
| Close to first response (s) | 5.49 (3.56-7.21) | 4.15 (3.38-4.86) | 0.76 | yes |
| Close to whole download (s) | 6.07 (3.96-8.43) | 5.04 (3.83-5.67) | 0.83 | yes |
| Acknowledgement p99 (s) | 4.08 (1.15-15.30) | 2.60 (0.88-7.90) | 0.64 | yes |
| Uploads (s) | 23.55 (12.13-30.55) | 16.48 (10.93-23.80) | 0.70 | yes |
| Whole round (s) | 29.48 (17.46-39.55) | 21.65 (15.58-29.64) | 0.73 | yes |
| Peak memory of a server (GB) | 1.89 (1.58-2.05) | 1.71 (1.55-1.95) | 0.91 | yes |

### Round 4, two servers killed (three values per commit)

| Median (range) | cd14299 | 9ac35c2 | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Servers' CPU (core-s) | 410 (335-411) | 321 (280-344) | 0.78 | yes |
| Close to publication (s) | 13.69 (10.09-14.10) | 8.87 (8.21-9.95) | 0.65 | no |
| Close to first response (s) | 13.81 (10.18-14.21) | 8.97 (8.32-10.11) | 0.65 | no |
| Close to whole download (s) | 14.31 (10.56-14.80) | 9.84 (9.11-10.90) | 0.69 | yes |
| Acknowledgement p99 (s) | 3.95 (3.54-5.61) | 4.39 (3.23-6.08) | 1.11 | yes |
| Uploads (s) | 20.74 (18.60-21.20) | 17.24 (15.43-23.73) | 0.83 | yes |
| Whole round (s) | 35.90 (29.58-36.23) | 28.49 (24.93-34.08) | 0.79 | yes |
| Peak memory of a server (GB) | 2.13 (1.80-2.13) | 2.04 (1.96-2.07) | 0.96 | yes |

### Every round, in the order of execution

| Commit | Run | Round | Servers' CPU (core-s) | Close to publication (s) | Close to first response (s) | Close to whole download (s) | Acknowledgement p99 (s) | Uploads (s) | Whole round (s) | Peak memory of a server (GB) | Verified |
|---|---|---|---|---|---|---|---|---|---|---|---|
| cd14299 | 1 | 1 | 386.79 | 6.66 | 6.93 | 9.34 | 3.02 | 27.99 | 39.58 | 1.22 | yes |
| cd14299 | 1 | 2 | 433.41 | 6.54 | 6.80 | 8.43 | 15.30 | 30.55 | 39.55 | 1.63 | yes |
| cd14299 | 1 | 3 | 392.56 | 7.10 | 7.21 | 7.86 | 5.82 | 26.03 | 34.64 | 1.80 | yes |
| cd14299 | 1 | 4 | 409.83 | 14.10 | 14.21 | 14.80 | 5.61 | 20.74 | 36.23 | 1.80 | yes |
| 9ac35c2 | 1 | 1 | 235.05 | 4.53 | 4.87 | 6.02 | 3.03 | 23.20 | 29.96 | 1.49 | yes |
| 9ac35c2 | 1 | 2 | 259.87 | 4.57 | 4.86 | 5.67 | 0.88 | 12.89 | 18.74 | 1.68 | yes |
| 9ac35c2 | 1 | 3 | 316.52 | 4.48 | 4.75 | 5.53 | 7.18 | 23.80 | 29.64 | 1.95 | yes |
| 9ac35c2 | 1 | 4 | 320.58 | 9.95 | 10.11 | 10.90 | 4.39 | 17.24 | 28.49 | 2.07 | yes |
| cd14299 | 2 | 1 | 258.23 | 3.54 | 3.62 | 4.19 | 1.48 | 13.83 | 18.48 | 1.20 | yes |
| cd14299 | 2 | 2 | 304.04 | 4.26 | 4.36 | 4.84 | 2.07 | 14.42 | 19.81 | 1.58 | yes |
| cd14299 | 2 | 3 | 370.66 | 6.19 | 6.32 | 7.02 | 5.55 | 24.94 | 32.55 | 1.97 | yes |
| cd14299 | 2 | 4 | 411.24 | 13.69 | 13.81 | 14.31 | 3.95 | 21.20 | 35.90 | 2.13 | yes |
| 9ac35c2 | 2 | 1 | 211.31 | 2.70 | 2.80 | 3.80 | 4.22 | 14.65 | 18.73 | 1.26 | yes |
| 9ac35c2 | 2 | 2 | 228.31 | 3.89 | 4.21 | 5.23 | 1.54 | 12.10 | 17.85 | 1.56 | yes |
| 9ac35c2 | 2 | 3 | 276.84 | 3.81 | 4.09 | 4.85 | 7.90 | 20.08 | 25.73 | 1.74 | yes |
| 9ac35c2 | 2 | 4 | 344.23 | 8.87 | 8.97 | 9.84 | 6.08 | 23.73 | 34.08 | 1.96 | yes |
| cd14299 | 3 | 1 | 238.34 | 2.98 | 3.06 | 3.52 | 1.04 | 11.66 | 15.35 | 1.27 | yes |
| cd14299 | 3 | 2 | 281.34 | 3.48 | 3.56 | 3.96 | 2.61 | 22.17 | 26.41 | 2.05 | yes |
| cd14299 | 3 | 3 | 281.76 | 4.59 | 4.66 | 5.12 | 1.15 | 12.13 | 17.46 | 2.00 | yes |
| cd14299 | 3 | 4 | 335.22 | 10.09 | 10.18 | 10.56 | 3.54 | 18.60 | 29.58 | 2.13 | yes |
| 9ac35c2 | 3 | 1 | 186.82 | 2.33 | 2.48 | 3.34 | 1.38 | 12.17 | 15.63 | 1.33 | yes |
| 9ac35c2 | 3 | 2 | 216.49 | 3.37 | 3.47 | 4.25 | 0.93 | 10.93 | 15.58 | 1.55 | yes |
| 9ac35c2 | 3 | 3 | 266.14 | 3.31 | 3.38 | 3.83 | 3.66 | 20.22 | 24.56 | 1.90 | yes |
| 9ac35c2 | 3 | 4 | 280.26 | 8.21 | 8.32 | 9.11 | 3.23 | 15.43 | 24.93 | 2.04 | yes |

### Limits

- **The host was busy at first, which favors 9ac35c2.** In the order of execution, the vCPUs waited 2,097, 804, 588, 260, 3 and 4 s for the host,
  so 0.4.0 ran under more contention in two of the three pairs. The ratios of medians probably overstate the gain.
- Only the third pair was undisturbed. There, the healthy rounds took 216-266 core-s against 281-282 at 0.4.0, and 3.3-3.4 s against 3.5-4.6 s from close to publication.
  With two servers killed, that time was 8.2 s against 10.1 s. The whole download ended after 3.8-4.3 s against 4.0-5.1 s.
- Round 3's acknowledgement p99 is worse at 9ac35c2 in every pair: 7.2, 7.9 and 3.7 s against 5.8, 5.6 and 1.2 s. Round 2's is better in every pair. The cause was not investigated.
- Round 4's uploads and acknowledgements precede the kills, so they say nothing about uploads during a failure.
- Members request only headers, and the whole download is one observer's. Later commits were not measured.

## An earlier comparison: 0.4.0 against af317ba

The same command and kind of machine, earlier in the development of 0.5.0. In the healthy rounds, the medians were 282 core-s at 0.4.0 against 245, and 4.3 s against 3.8 s
from close to publication. The acknowledgement p99 was worse at af317ba, 2.8 s against 1.0 s, with overlapping ranges.
The vCPUs waited 467, 28 and 47 s for the host in the runs of 0.4.0, and 137, 54 and 53 s in those of af317ba.

| Commit | Run | Round | Servers' CPU (core-s) | Close to publication (s) | Close to first response (s) | Close to whole download (s) | Acknowledgement p99 (s) | Uploads (s) | Whole round (s) | Peak memory of a server (GB) | Verified |
|---|---|---|---|---|---|---|---|---|---|---|---|
| cd14299 | 1 | 1 | 301.73 | 3.41 | 3.50 | 4.35 | 0.98 | 14.78 | 20.81 | 1.21 | yes |
| cd14299 | 1 | 2 | 318.38 | 4.27 | 4.37 | 4.84 | 1.02 | 15.43 | 20.66 | 1.49 | yes |
| cd14299 | 1 | 3 | 328.05 | 5.79 | 5.90 | 6.52 | 0.93 | 14.30 | 21.21 | 1.55 | yes |
| cd14299 | 1 | 4 | 397.67 | 14.01 | 14.12 | 14.65 | 2.96 | 19.10 | 34.06 | 1.58 | yes |
| af317ba | 1 | 1 | 179.86 | 2.24 | 2.34 | 3.18 | 1.33 | 12.46 | 15.77 | 1.34 | yes |
| af317ba | 1 | 2 | 243.76 | 4.05 | 4.31 | 5.03 | 4.74 | 17.35 | 23.15 | 1.70 | yes |
| af317ba | 1 | 3 | 246.72 | 3.69 | 3.81 | 4.99 | 0.94 | 11.72 | 16.90 | 1.66 | yes |
| af317ba | 1 | 4 | 313.16 | 10.34 | 10.44 | 11.35 | 3.13 | 16.85 | 28.96 | 1.84 | yes |
| cd14299 | 2 | 1 | 253.59 | 2.74 | 2.84 | 3.37 | 0.81 | 12.54 | 16.02 | 1.10 | yes |
| cd14299 | 2 | 2 | 282.21 | 4.29 | 4.37 | 4.81 | 3.42 | 19.13 | 24.99 | 1.81 | yes |
| cd14299 | 2 | 3 | 276.98 | 4.31 | 4.37 | 4.79 | 0.95 | 12.34 | 17.47 | 1.78 | yes |
| cd14299 | 2 | 4 | 374.24 | 11.77 | 11.87 | 12.31 | 4.43 | 18.38 | 31.08 | 2.00 | yes |
| af317ba | 2 | 1 | 173.76 | 1.99 | 2.11 | 2.70 | 1.14 | 10.94 | 14.19 | 1.21 | yes |
| af317ba | 2 | 2 | 220.61 | 3.83 | 3.91 | 4.34 | 2.53 | 16.76 | 21.67 | 1.60 | yes |
| af317ba | 2 | 3 | 248.84 | 3.63 | 3.91 | 4.72 | 6.78 | 17.76 | 22.88 | 1.81 | yes |
| af317ba | 2 | 4 | 278.16 | 9.67 | 9.80 | 10.74 | 1.41 | 11.56 | 22.64 | 1.80 | yes |
| cd14299 | 3 | 1 | 239.72 | 2.74 | 2.81 | 3.32 | 0.85 | 11.96 | 15.58 | 1.13 | yes |
| cd14299 | 3 | 2 | 281.59 | 4.29 | 4.38 | 4.81 | 2.48 | 13.20 | 18.41 | 1.57 | yes |
| cd14299 | 3 | 3 | 282.22 | 4.34 | 4.42 | 4.83 | 1.02 | 11.63 | 16.80 | 1.64 | yes |
| cd14299 | 3 | 4 | 368.91 | 11.60 | 11.72 | 12.20 | 3.45 | 18.84 | 31.45 | 1.86 | yes |
| af317ba | 3 | 1 | 178.50 | 2.25 | 2.35 | 3.16 | 1.05 | 10.46 | 13.71 | 1.30 | yes |
| af317ba | 3 | 2 | 241.26 | 4.57 | 4.70 | 5.53 | 2.52 | 19.23 | 25.43 | 1.74 | yes |
| af317ba | 3 | 3 | 259.58 | 3.63 | 3.74 | 4.19 | 3.09 | 15.31 | 20.14 | 1.82 | yes |
| af317ba | 3 | 4 | 280.24 | 9.49 | 9.59 | 10.56 | 2.36 | 13.68 | 24.64 | 1.86 | yes |
