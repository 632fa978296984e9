# Resource growth over thousands of rounds

## Problem

A deployment runs for years, so memory, descriptors, disk use and metadata must stop growing once
retention is reached. Only reports and receipts are kept for ever.

## Method

`python benchmarks/soak.py --rounds N`: 3 local servers, 6 members that reconnect every 20 rounds, a
model of 15,000 parameters, 3 to 5 rounds a second, and a kill, pause, emptied disk or corrupt shards
every 15 s. Server 1 is measured. It is never restarted, since that would hide a leak. Every receipt
is compared with the reports at the end. Shared AMD EPYC VMs, one run of each variant.

## Result before the memory fixes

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

## Why Python's resident memory grew

In the run above it rose from 258 to 399 MiB. A thread in each process sampled `mallinfo2`,
`sys.getallocatedblocks` and the counts of objects by type every 10 s. The coordinator's control
process and the HTTP worker grew, and mostly by heap that was free but resident. There were three
causes, and no leak of objects.

1. **TLS reads fragmented the heap.** uvloop requests 256 KiB for every read, and `ssl` allocates
   that much and shrinks it in place to the record's size, often a few hundred bytes. Once freed,
   such a remainder stays in glibc's per-thread cache or fast bins, where it is not coalesced, and
   the free block behind it is just too small for the next read. Two independent changes each
   stopped the growth: turning those caches off, and reading at most one record (16 KiB). At round
   400 the coordinator had 2.7 MB and 4.1 MB of free heap with them (no faults), against about 9 MB
   without (with faults). The second is in `cluster/tls.py`, since the first needs an environment
   variable before the process starts.
2. **glibc kept every peak.** It releases only the top of the heap. Each TLS connection has a
   256 KiB buffer, of which it touches little, so each burst of reconnections made more pages
   resident. Archive merges add peaks that grow with the segment. Each process now calls
   `malloc_trim` every 10 s.
3. **Bounded caches fill slowly.** pydantic keeps 16,384 short strings, here unique IDs, which
   explains most of the growth in pymalloc's blocks; the count is level from about round 1,500.
   Thread pools grow to their peak concurrency. A glob on each job's ID also put one regular
   expression a round into `re`'s cache of 512; it is now a prefix comparison.

| Anonymous memory near round 1,060, with faults | Coordinator's control process | HTTP worker |
|---|---|---|
| Before | 84 MB | 72 MB |
| Reads of one record, no glob | 70 MB | 70 MB |
| Also trimming | 68-70 MB (rounds 2,800 to 4,000) | 62 MB |

| Variant | Rounds fitted | Server 1, per round |
|---|---|---|
| Before, three runs | 500-2,000; 500-3,000; 2,000-8,000 | +23 kB; +27 kB; +12 kB |
| glibc's default trim and mmap thresholds | 500-4,000 | +21 kB |
| Only `malloc_trim` every 30 s | 500-2,000 | +15 kB |
| All changes, with the sampling thread and `super().read` | 500-2,000; 500-4,000; 2,000-4,000 | +14 kB; +5.7 kB; -5.2 kB |
| All changes, without it | 500-2,000; 500-3,502; 2,000-3,502 | +7.4 kB; +9.4 kB; +10.2 kB |

Over rounds 500 to 2,000 the growth fell from 23 kB a round to 7-14 kB, and memory at round 3,500 is
about 300-310 MB. Flatness is not established. The first run was level from round 2,000 (medians
of 250 rounds: 309 MB, then 298-310 MB). The second was level at 300-303 MB from round 2,000 to
3,000 and then rose to 312 MB, at about the time when server 1 became the coordinator again. That
role added about 10 MB in the first run too, so it is the likely cause, but the run ended 450 rounds
later. A step of that size moves a slope over 1,500 rounds by up to 10 kB, so settling the question
needs a run of 10,000 rounds or more. Two soaks shared one 8-core VM during these runs.

### Costs

Overriding `SSLObject.read` with `super().read(min(...))` slowed in-memory decryption by 3-11%.
Calling the underlying object directly measures the same as the standard class (1,356-1,699 MB/s
against 1,458-1,685 MB/s, four alternating runs). Trimming 64 MiB and faulting it in again takes
about 50 ms, or 0.5% of a core at this interval. Ingest was not measured end to end.

### Wrong guesses

- The raised trim threshold: glibc's defaults grew as fast.
- Archive merges as the main cause: the free heap grew by 1 MB every 10 s from the first round,
  when segments are a few kilobytes. A merge does hold several copies of a segment, which is at most
  32 MiB. These runs reach segments of a few megabytes, so the largest peak was not observed.
- Reference cycles that await a full collection: collecting every 20 s freed at most 12 kB, and the
  heap grew as before.

## 20,000 rounds

Two longer runs had 3 members as processes, 4-bit encodings, 20 retained versions, a fault every
60 s, the data on a RAM disk, and a raised scheduling priority on an overloaded 32-core VM. They made
4 to 6 rounds a second. The table has medians of Python's memory on server 1, in MB, by 2,000 rounds.

| Code | Medians | Slope from round 8,000 |
|---|---|---|
| 3eab4a0 with the single read of the round state, 20,000 rounds | 298, 303, 311, 325, 326, 315, 321, 309, 327, 321 | +0.2 kB |
| 6380ff5, with the one-way upload pipeline, 12,004 rounds | 299, 307, 311, 323, 318, 317 | +1.1 kB |

Memory is level from about round 6,000, so the earlier runs ended during the warm-up. That length was
chosen after seeing the data; with the 4,000 rounds chosen beforehand, the first run's slope is
+0.3 kB instead of -0.2 kB.

Wrong guess: two steps of 6 MB in the HTTP worker near round 5,500, at two faults, looked like a leak.
It was back at 64 MB by round 8,400, and moved between 63 and 89 MB for the rest of the run.

The first run took 4,709 s, with 69 faults, 59,387 acknowledged updates and no violation. Comparing
its receipts with the reports took about 15 minutes more. That comparison was stopped in the second
run, which therefore shows resource use only.

## A leak found by reading

The timeout of an abandoned write was kept in the coordinator's memory. With a change of coordinator
more often than every 300 s, the shards of a crashed writer were never collected. A mark in metadata
now carries the timeout across terms.

## Watch streams exhausted the connections to etcd

At 35f05b6, a run on an overloaded machine ended at round 11,330, because the three servers were never healthy at once.
Python's memory was level: 373, 396, 401, 403, 403 and 404 MB, by 2,000 rounds. But the coordinator had changed every
15 to 30 s from the start, and server 1 had between 250 and 490 descriptors.

Each round has two prefixes of its own, and a prefix's watch stream stayed open for 30 s. After about 55 fast rounds,
the streams held all 128 connections, and reads timed out. The tests have fewer rounds. A process now keeps at most 64 streams, besides those with waiters.
With that, 2,001 rounds and five faults had no violation and about 230 descriptors, and one coordinator through the 1,830 rounds checked.
Wrong guess: that the varying descriptor count of an earlier, shorter run came from the machine's load.

## Resources in the run of 20,000 rounds

```sh
python benchmarks/soak.py --rounds 20000 --warmup-rounds 6000 --members 3 --fault-interval 60
```

This runs 3 servers with a model of 15,000 parameters and 4-bit updates and steps, and injects a
kill, pause, emptied disk or corrupt shards every minute. It measures server 1, which is never
restarted. The figures are from one run on a shared AMD EPYC VM, with the data on a RAM disk. It had
69 faults and acknowledged 59,387 updates, and every receipt agreed with the reports.

| Server 1, rounds 6,000 to 20,000 | First quarter's median | Last quarter's | Maximum | Slope per round |
|---|---|---|---|---|
| Python processes' memory | 325 MB | 322 MB | 392 MB | -0.2 kB |
| etcd's memory | 77 MB | 75 MB | 92 MB | -0.2 kB |
| Descriptors | 242 | 232 | 257 | -0.001 |
| Shards other than the archive | 1.6 MB | 1.3 MB | 4.8 MB | -31 B |
| Metadata in use | 9.3 MB | 7.0 MB | 15.2 MB | -0.2 kB |
| Metadata directory | 206 MB | 208 MB | 272 MB | +0.1 kB |
| Archive shards and index (kept for ever) | 47 MB | 104 MB | | +5.4 kB |

## The run at 7112daa

The same command ran 20,017 rounds in 78 minutes, with 69 faults and 59,931 acknowledged updates. Its audit found no violation. The Python
processes' memory went from 411 to 418 MB, and descriptors and scratch space stayed level. It predates the confirmation of metadata on peers.

## The run at 2191c2c

With that confirmation, 10,000 rounds took 113 minutes on an overloaded machine, with 99 faults and 30,001 acknowledged updates. The audit found
no violation. From round 6,000, the medians of the first and last quarter were 396 and 397 MB for the Python processes, 293 and 288 for
descriptors, and 183 kB for scratch space.

## The runs of 0.5.0

The command above ran 20,002 rounds at 3293254 in 112 minutes, on a RAM disk, beside other work. It had 100 faults and 59,956 acknowledged updates, and its audit found no violation.

| Server 1, rounds 6,000 to 20,000 | First quarter's median | Last quarter's | Maximum | Slope per round |
|---|---|---|---|---|
| Python processes' memory | 460 MB | 470 MB | 531 MB | +1.2 kB |
| etcd's memory | 87 MB | 90 MB | 113 MB | +0.2 kB |
| Descriptors | 420 | 432 | 471 | +0.001 |
| Scratch space, with `spare-shards/` | 2.6 MB | 1.8 MB | 11.6 MB | +87 B |
| Shards other than the archive | 1.2 MB | 1.2 MB | 2.4 MB | -1 B |
| Metadata directory | 205 MB | 206 MB | 271 MB | +0.3 kB |
| Archive shards and index (kept for ever) | 61 MB | 139 MB | | +7.5 kB |

- By 2,000 rounds, the Python processes' medians were 448, 456, 463, 463, 458, 466, 468, 479, 470 and 471 MB. The rise of 2% is about what
  the coordinator's role adds, so this run cannot tell it from a leak of 1 kB a round. That would be 60 MB a year with ten-minute rounds.
- Wrong guess: that scratch space leaked, as its medians rose from 0.2 to 9.7 MB by round 16,000. `scratch/` itself had 184 kB at round 19,000, as at the start. The rest was in
  `spare-shards/`, where the shards of merged archive segments wait for 15 minutes.

The later fixes of the servers ran only 2,502 rounds, at fb5459c, with 12 faults, 7,540 acknowledged updates and no violation. From round 500, the quarters' medians were 441 and 440
descriptors, 179 and 184 kB of scratch space, and 446 and 456 MB of memory, like those of the long run's warm-up.
