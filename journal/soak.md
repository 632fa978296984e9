# Resource growth over thousands of rounds

## Problem

A deployment runs for years, so memory, descriptors, disk use and metadata must stop growing once
retention is reached. Only reports and receipts are kept for ever.

## Method

`python benchmarks/soak.py --rounds N`: 3 local servers, 6 members that reconnect every 20 rounds, a
model of 15,000 parameters, 3 to 5 rounds a second, and a kill, pause, emptied disk or corrupt shards
every 15 s. Server 1 is measured. It is never restarted, since that would hide a leak. Every receipt
is compared with the reports at the end. Shared AMD EPYC VMs, one run of each variant.

## Result

8,004 rounds in 1,531 s, 69 faults, 47,460 acknowledged updates, no violation. The columns are
medians and a least-squares slope over rounds 2,000 to 8,004.

| Server 1 | First quarter | Last quarter | Maximum | Per round |
|---|---|---|---|---|
| Descriptors | 236 | 234 | 257 | -0.001 |
| Files | 250 | 248 | 471 | +0.001 |
| Shards other than the archive | 6.68 MB | 6.62 MB | 12.8 MB | +11 B |
| Scratch files | 0.18 MB | 0.24 MB | 5.1 MB | -24 B |
| Metadata in use | 10.7 MB | 13.7 MB | 22.2 MB | +588 B |
| Metadata directory | 147 MB | 214 MB | 279 MB | +10.9 kB |
| etcd's memory | 88 MB | 92 MB | 129 MB | -167 B |
| Python processes' memory | 359 MB | 414 MB | 419 MB | +11.8 kB |
| Archive shards (kept for ever) | 1.7 MB | 4.5 MB | 6.5 MB | +619 B |
| Archive index (kept for ever) | 17 MB | 38 MB | 42 MB | +4.8 kB |

Metadata in use is a sawtooth: it is mostly the revisions since etcd's last compaction, so it follows
the round rate. The directory grew once, by the size of one 64 MB log file, near round 3,200, and
was level for the remaining 4,800 rounds.

With synthetic records of 600 members in every round, the archive takes 80 kB a round before
coding; with 2,000 members, 260 kB, and a batch of 8 rounds is archived in 7 s.

## Python's resident memory is not flat

It rose from 258 to 399 MiB over the run, more and more slowly.

| Variant | Rounds fitted | Per round |
|---|---|---|
| As committed, three runs | 500-2,000; 500-3,000; 2,000-8,000 | +23 kB; +27 kB; +12 kB |
| glibc's default trim and mmap thresholds | 500-4,000 | +21 kB |
| `malloc_trim(0)` every 30 s in each process | 500-2,000 | +15 kB |

The first guess was a leak of objects. Sampling `mallinfo2` and `sys.getallocatedblocks` inside each
process for 3,000 rounds refuted it: after the first two minutes the control process's heap in use
stayed at 28-31 MB and its blocks at 362,000-369,000, while its freed but resident heap went from 4
to 41 MB. The second guess, the raised trim threshold, was wrong too (second row).

What remains is the allocator's high-water mark. It rises in steps that become rarer, which matches
the merges of archive segments: a merge holds several copies of a segment in memory, and segments
double in size up to 32 MiB. That explanation is an inference, and these runs reach a segment of
only a few megabytes, so the plateau was not observed. A lower segment limit would lower it, but
lengthens the list of segments that every admission reads.

## A leak found by reading

The timeout of an abandoned write was kept in the coordinator's memory. With a change of coordinator
more often than every 300 s, the shards of a crashed writer were never collected. A mark in metadata
now carries the timeout across terms.
