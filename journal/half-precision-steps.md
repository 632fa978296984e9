# Steps below half an ulp of a 16-bit model

## Problem

Each version was the previous one plus the step, rounded to nearest. A bfloat16 weight of 0.1 has an ulp
of 5e-4, and a round of AdamW at 2e-5 moves it by under 1e-4, so it never changed. Nothing showed that:
the loss still fell, through the weights near zero.

## Options

Three float32 members take four AdamW steps at 2e-5 a round on a 64-256-10 network, for 60 rounds of plain
averaging. Means of three seeds; the distance is to the float32 run's weights, over the length of their change.

| Rounding | Fall of the loss, against float32 | First matrix unchanged | Distance |
|---|---|---|---|
| To nearest | 35% | 77% | 0.86 |
| float32 master weights | 99.8% | 7.5% | 0.12 |
| Independent random thresholds | 100.2% | 7.6% | 0.48 |
| Thresholds that advance by the golden ratio | 99.8% | 7.2% | 0.36 |

Master weights are the most exact, and train no better. They are a second model to store, back up and roll
back, and members could not derive the rounded weights from a step without them.

A threshold that is a hash of the value and its change needs no format change. It was not built: with a
constant step, a value that is rounded down once has the same hash in every later round, and stays stuck.

## Decision

The golden-ratio dither, at 0.07 core-seconds for 25M values. It depends on the index within the tensor and not
on the offset in the file, so that tied tensors stay equal. Only steps with 16-bit values use the new
`LFSTEP03`, so 0.2.0 clients keep step downloads for float32 models.
