# Verifying shards at the start

## Problem

A server assumed that its shards were intact until something showed otherwise. It forgot a requested scrub when it
restarted, never learned of damage done while it was stopped, and ignored a mark that a full disk could not store. Each
made it `healthy` with corrupt shards, and operators stop the next server on that word. See
[the bug](bugs/healthy-with-unread-corrupt-shards.md).

## Options

| Option | Result |
|---|---|
| Persist the request for a scrub. | Not built. The record would be on the failing disk, and misses damage while stopped. |
| Start with the one flag set, and clear it after a pass. | Not built. A pass skips objects that the catalog read has not yet listed, and ends normally when a mark cannot be written. Each needs a special case. |
| **Keep the set of unverified shards.** | Chosen. A shard leaves the set only through a successful read that started after the request, or when it counts as missing. Lost marks then cost only time. |

The start, a new mark, a mark that failed and a shard that vanished each put all shards into the set. HTTP and compute
workers report a failed mark through one flag in shared memory. Only `healthy` and replacements wait for the set.
Readiness and roles do not.

## Speed

All figures are from one virtual disk and 32 cores, shared with other test runs at a load of 30 to 49, so they are noisy.
One process verified 180 shards of 8.3 MB, three times. `dd` is four `dd iflag=direct bs=4M` at once on the same files.

| Design | GB/s | `dd` in the same runs | CPU seconds |
|---|---|---|---|
| The old scrub, by its rate limit; not run | below 0.05 | | |
| No limit, 1 reader | 0.26, 0.17, 0.26 | 1.08, 1.40, 1.18 | 4.0-5.0 |
| 4 readers | 0.67, 0.45, 0.31 | the same | 4.7-5.7 |
| 8 readers | 0.62, 0.37, 0.24 | the same | 5.3-6.8 |
| A reused buffer and reads of 4 MiB, 1 reader | 0.50, 0.76, 0.59 | 0.71, 0.92, 1.35 | 0.7-0.9 |
| The same, 2 readers | 0.67, 0.98, 1.19 | the same | 0.6-1.0 |
| **The same, 4 readers** | 0.72, 1.09, 0.73 | the same | 0.9-1.2 |
| The same, 8 readers | 0.89, 1.30, 0.76 | the same | 0.8-1.2 |

The first guess was that the queue depth limited the rate. Most of the time went to faulting in a new mapping for each
read and copying it. The buffer and the read size changed together, so their separate gains are unknown. Two to eight
readers are within the noise.

While the server computes a stage of a round, each reader pauses for 20 times its read's duration, which gave 0.07 to
0.09 GB/s. That ratio was chosen to be near the periodic scrub's rate, and no other was tried.

`benchmarks/shard_verification.py --gigabytes 0.7` restarts one of three servers, with 8 members and the 100 MB model:

| Shards on the server | 1.0 GB | 1.3 GB | 1.5 GB |
|---|---|---|---|
| `dd` | 0.6 s | 0.8 s | 0.9 s |
| Ready to `healthy`, idle: the most that it adds to `cluster wait` | 1.3 s | 1.0 s | 1.5 s |
| The same during continuous rounds: at most, since it is checked after two rounds | 7.6 s | 8.1 s | 9.9 s |
| Uploads of a round, verified: median of 3, and worst | 2.70, 2.85 s | 3.06, 3.54 s | 3.35, 3.50 s |
| The same after a restart, of 2 | 2.85, 3.12 s | 3.06, 3.49 s | 3.35, 3.38 s |
| Last upload to publication, verified | 1.08, 1.69 s | 0.63, 1.15 s | 1.07, 1.19 s |
| The same after a restart | 0.93, 1.24 s | 0.96, 1.13 s | 1.54, 2.08 s |

The rounds after a restart also pay for cold caches, and a store this small is probably verified during the first
round's uploads. No larger store and no slow disk was measured.

## Remainder

A model replacement restarts the control plane, which verifies all shards again. Damage to a running server that no read
meets still waits for the periodic scrub.
