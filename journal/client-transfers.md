# The client's cost per round

## Problem

With 50 members and the servers on one machine, the members' CPU time is part of the round time.
All figures are CPU seconds per 100 MB, on a shared AMD EPYC VM with a load average of 17 to 55 on 32
cores; differences under 30% are ties.

The floor, from bare loops over a TLS socket: 0.13-0.15 to receive plus 0.10 for SHA-256, and 0.11 to
send plus 0.02 to subtract and validate. The client measures 0.21-0.27 and 0.15-0.22.

## Options

| Change | Before | After | Kept |
|---|---|---|---|
| Compute the delta in blocks while sending, instead of arrays and then a safetensors file | 0.20 | 0.02 | Yes |
| Blocks of 16K, 64K, 256K and 1M values | | 0.032, 0.022, 0.020, 0.021 | 64K |
| Send through a `MemoryBIO`, with one system call per 256 KiB | 0.112 | 0.103 | No |
| `TCP_CORK` around each block | 0.112 | 0.106 | No |
| Receive through a `MemoryBIO` | 0.15-0.24 (two series of the same code) | 0.13 | No: within the noise |
| Reuse the download buffer | 0.23-0.73, median 0.48 | 0.21-0.27; first round 0.33-0.35 | Yes |
| Reuse the buffer of `model.weights` | 0.06-0.10 | 0.02-0.04; first round 0.07-0.10 | Yes |
| Exclude ml_dtypes 0.7.0, per process start | 0.53 | 0.01 | Yes |

The guess was that one system call per 16 KiB TLS record dominates. It does not.

The real cost was invisible in a benchmark that ran its rounds back to back. With 4 s between rounds,
as members have, a download cost up to three times as much. Filling 100 MB of new huge pages, which
NumPy requests, took 0.39 s after an idle period and 0.01 s when the memory had just been in use,
which fits a host that reclaims the guest's free pages. Ordinary pages took 0.07 s either way.

The first version of the reuse kept huge pages, and made the first round worse (the copy took
0.20-0.45). The kept version maps ordinary pages, and marks released buffers with `MADV_FREE` so that
the kernel can still take them. Peak memory is unchanged, at 278 MB. The "reuse" rows are three
alternating runs of four rounds. On hardware that keeps its free pages, expect a tie.

## `model.weights`

Training in place on the arrays that the delta is computed against would send zeros. Read-only
arrays would turn that into an error for NumPy but not for `torch.from_numpy`, and users expect to be
able to write to them. `weights` is therefore a copy, made on first access. Code that does not train
in place reads `published_weights` and pays nothing.

## Above 2 GiB

A 2.2 GB model completed two rounds against one server, before buffer reuse: downloads of 30.7 s and
12.3 s, uploads of 15.6 s and 14.8 s, and a peak of 4.4 GB, which is the model and its copy.
