# The CPU time of transfers

## Problem

On nine servers, the HTTP workers used about 200 core-seconds of a round, which is the target for the
whole round. On one machine, the members use two fifths of the CPU. All figures are for a model of
100 MB and an update of 13.3 MB, on shared AMD EPYC VMs.

## An upload on nine servers

The roofline is an estimated 55 ms: 14 to encrypt and decrypt 56 MB, 17 to copy those through sockets,
19 to write 37 MB to the page cache, and 5 for BLAKE3 and the erasure code. `benchmarks/uploads.py`
measured 334-388 ms. The interpreter had 33% of the samples, the kernel 32%, libc 14%, OpenSSL 12%, and
the hashes and the erasure code together 2%.

| Change | Before | After |
|---|---|---|
| Read and validate each tensor's run of tiles at once, and compute two file offsets a request instead of one a record. CPU of bursts 2 to 4 of three alternating runs, c6a81d8 against 4a78a60 | 334-388 ms | 247-306 ms |
| The same: a burst of 45 | 2.2-3.7 s | 1.4-2.8 s |

The rest is flat. About a third of the time under the GIL belongs to the 24 shard requests and their
thread switches. Two batches instead of three would remove a third of those, but half of an upload would
then be received before it is queued, which [delays receipts](upload-scheduling.md). Approaching the
roofline probably needs persistent shard streams on blocking sockets instead of HTTP requests. Neither
was built. Downloads were left alone: they read, check and send blocks of 512 KiB, and do nothing else.

## A member

Milliseconds for each operation on data in the processor's cache: generating 13, subtracting and
validating 9, quantizing 71, decompressing 23, decoding and applying 47, and SHA-256 70. Reading and
writing the held model add 70. Among 20 members on 8 cores, the whole takes 400.

| Change | Before | After | Kept |
|---|---|---|---|
| Copy a block's dither as one element instead of as a row | 18.8 | 15.3 | Yes |
| The same for its codes, which are packed in place | 11.1 | 7.6 | Yes |
| Divide by repeated scales instead of broadcasting them | 8.7 | 6.6 | Yes |
| Block maxima with `max(axis=1)`; with shifted maxima | 7.5 | 14.9; 13.4 | No |
| The dither's hash with `matmul`; with a product and a sum | 9.1 | 18.8; 12.1 | No |
| Runs of 32K, 128K or 256K values instead of 64K | 92 | 124, 89, 83 | No: within the noise |
| Huge pages for the reused buffers, which make `MADV_FREE` cheap: generating, quantizing, releasing, reading and writing | 228 | 186 | No: see below |

New huge pages are [slow after an idle period](client-transfers.md), so the trial converted a buffer with
`MADV_COLLAPSE` at its first reuse. Rounds 3 to 5 on one machine were a tie: 2.4-3.8 s without it and
2.7-4.0 s with it, in three alternating runs.

A retried update must keep its bytes, so the division and the dither's hash cannot be replaced by
cheaper arithmetic.

## Against Flower

With 20 members and five servers on 8 cores, the third round of d0ebbb3 took 2.65, 2.46 and 2.61 s, with
every version verified. Two runs of Flower between those took 21.2 and 23.7 s: a ratio of 8.0 to 9.6,
against a target of 10. The servers use 10 core-seconds and the members about 8, which 8 cores cannot
do in under 2.25 s.
