# bfloat16 uploads, and error feedback

## Problem

A 100 MB update takes 400 s at 2 Mbit/s, so the members with the slowest links miss rounds. bfloat16
halves that, but rounds every change to 8 significant bits. Error feedback adds each update's
rounding error to the next one.

## Effect on fairness

Final accuracy of the worst 10%, in points against float32 with the same seed (mean and standard
error), from `run_simulation` at commit e9b3f50 with every member's updates rounded. The control
moves every value by one float32 ulp, and shows how chaotic training is by itself.

| Scenario | Seeds | float32 | Control | bfloat16 | With error feedback |
|---|---|---|---|---|---|
| `small` | 20 | 79.4 | -0.10 ± 0.07 | +0.07 ± 0.14 | -0.23 ± 0.18 |
| `wabash`, 200 rounds | 9 | 79.3 | -0.31 ± 0.26 | -0.62 ± 0.48 | -0.34 ± 0.50 |
| `fraud`, 150 rounds | 3 | 79.1 | +2.80 ± 3.27 | -0.70 ± 1.68 | -0.69 ± 2.15 |
| `digits`, 200 rounds | 3 | 94.9 | -0.10 ± 0.17 | -0.50 ± 0.80 | -0.54 ± 0.89 |
| All | 35 | 80.7 | +0.09 ± 0.28 | -0.22 ± 0.20 | -0.32 ± 0.23 |

No loss is detectable, though one of half a point is not excluded. Error feedback gains nothing:
rounding to nearest is already unbiased, and the server normalizes, reweights and sometimes
supersedes updates, so an error carried forward does not cancel.

## Cost and gain, per 100 MB of float32

| | float32 | bfloat16 | With error feedback |
|---|---|---|---|
| Bytes sent | 100 MB | 50 MB | 50 MB |
| CPU to produce them | 0.019 s | 0.033 s | 0.163 s |
| Extra memory | | | 100 MB between rounds |
| Upload to one server on loopback, 5 runs | 0.43-0.61 s | 0.39-0.43 s | |

The servers store float32 either way, so their disk and peer traffic do not change.

## Decision

Plain bfloat16 stays as `upload_dtype="bfloat16"`, off by default: it gains little on a fast link,
and the default should send exactly what was trained. Error feedback is in commit cad331a, and was
removed. Besides its cost, it broke idempotence: repeating an acknowledged update ID sent other
values, because the residual had changed, and so conflicted with itself.
