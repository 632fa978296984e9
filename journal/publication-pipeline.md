# Building and storing a version

Before publication, every server gathers the step, builds the model, hashes it, and syncs its shards of
the model, the step and the direction. On nine servers that took 0.34-0.54 s for 100 MB, 0.7-0.9 s in a
first round, and once 5 s for 1 GB.

## Where the time goes

`benchmarks/assembly.py` runs this stage for one server of nine, without the network. With 1 GB on 8
cores of an idle machine, three runs, before any change:

| | Seconds |
|---|---|
| The stage | 1.2-1.5 |
| Building, CPU | 2.5-3.1 |
| Erasure coding and writing shards, CPU | 1.05-1.2 |
| Those tasks' waits, mostly for `fsync`, summed over the workers | 0.4-0.8 |
| Control process, mostly hashing, CPU | 0.9-1.0 |
| SHA-256 of 1 GB in memory, which is serial: the roofline | 0.63 |

So the arithmetic explains only a third to a half of the time on separate machines. The rest is
probably the network, and allocating new pages in a VM ([measured before](compact-round-speed.md)).

## Options

| Option | Result |
|---|---|
| Publish once the step and its base are durable, and store the snapshot afterwards | Not built. The digest still needs the whole model, built and hashed. Only erasure coding and `fsync` would move, and they already ran beside the hash. Backups, moves, repair, releases and restores would each need to handle a version without a snapshot. |
| Let one server build and hash | Not built. The servers work in parallel, so it saves no time, and nothing would confirm the digest. |
| Hash and encode each file's finished prefix while the rest is built | Kept; see below |
| Encode the direction's shards in the building tasks, with no file | Kept. It allocates 260 MB fewer pages for a model of 1 GB, of about 660. |
| Skip clipping and restoring when all new floats are finite | Kept. A member applies 100 MB in 62-81 ms of CPU instead of 70-114. |
| Members apply adjacent small records as one | Kept. 55 records take 1.1-1.6 ms instead of 2.0-2.1; 1.5 with only the previous change. In 30 threads, 3-9 ms instead of 8-37. |

**On one machine, the pipeline gained nothing.** All server changes together, on 8 cores of a shared
machine, alternating, without first rounds:

| | Before | After |
|---|---|---|
| 100 MB, five runs | 0.14-0.21 s | 0.15-0.25 s |
| The same with payloads delayed to 0.3 GB/s, three runs | 0.15-0.20 s | 0.16-0.21 s |
| 1 GB, one run | 1.42-1.51 s | 1.45-1.60 s |
| The same with delayed payloads | 1.49-1.59 s | 1.39-1.45 s |

The guess was that the stage would take little longer than its hash. But the hashing thread loses 40-60
ms of a 100 MB stage while the parts are built. A third of that is spent waiting for a core, and the
rest probably for the GIL, which the benchmark's process pool uses more than the server's. Reading 4 MB
at a time did not help. Hashing in a process of its own was not tried. The pipeline can only gain where
building waits for the network or for new pages; [performance](../docs/performance.md) has the figures
from separate machines.

SHA-256 later got a thread that neither reads nor computes block checksums. The stage then took 1.03-1.07 s for
1 GB on 8 idle cores, in four rounds that did not alternate with the 1.2-1.5 s above.

The pipeline did remove a race. A model enters the cache only after its shards are stored, so another job can no
longer recycle the file while it is read.

## The coordinator's own work

On nine servers, 0.15-0.2 s between the close and the publication is outside the stages. With 400
updates on a busy machine, the CPU time was 17 ms to close, 19 to read the round, 25 to plan, 4 to encode
the checkpoint and 4 to encode the publication, beside five metadata requests. No part dominates, and
none was changed, except that the step's size no longer needs its records. Reports now time `read` and `plan`.
