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

The rest is flat. It looked as if the 24 shard requests and their thread switches were a third of it. That
guess came from `py-spy`, which on a busy machine charges a preemption to the call that woke another thread.
A sampler of thread CPU time gives TLS and sockets 30%, aiohttp between servers about 20%, shard files 16%,
the erasure code 5%, and validation and the spool 4% each.

| Attempt | Before | After | Kept |
|---|---|---|---|
| An HTTP/1.1 client and server of our own between servers and toward etcd (4c710b0): later bursts of three alternating runs | 154-253 | 142-191 | No: the medians are 168 and 178 |
| One request a shard instead of three: medians of seven interleaved bursts, busy machine | 268 | 244 | No: it [delays receipts](upload-scheduling.md) |
| The spool and validation on the event loop instead of in threads, in the same series | 268 | 249 | No: a slow disk would block every request |
| Also the shard writes that do not sync | 268 | 241 | No, likewise |
| Receiving 21 MB of TLS alone, with `BufferedProtocol`; with a bare `SSLSocket` | 31-35 | 23-33; 40-41 | No |
| Writing and syncing 24 MB alone, after `fallocate`; with `O_DIRECT` for the parity too | 17-19 | 14-18; 13 | No: the records are not aligned |
| Cache the roles and each layout's plan of writes; start no task for a read of the body | | Not measured alone | Yes |

The roofline of 55 ms was therefore wrong for these VMs. Sending and receiving the shards' 21 MB through `ssl`
and nothing else took 65-72 ms on the busy machine, where a whole upload took 210-240. With the member's 13 MB,
the files and the hashes, the floor is about half of the measured time.

## Messages instead of HTTP, and fewer wake-ups

In a burst on five servers, an upload cost the HTTP workers 217-238 ms. Of its 54 HTTP requests, 42 were for metadata. The interpreter had
36% of the samples, the kernel 27%, libc 17%, OpenSSL 11%, and the hashes and ISA-L 4%. The machine's load average was 80-170 on 32 cores, which
inflates every figure here: a prototype of blocking threads without HTTP, metadata or a spool took 94 ms (86-99), against 63-81 at a load of 25-60.

The first comparison, of whole bursts on three shared cores, was a tie at 237-240 ms: metadata and overload hid the change. The table therefore has
`benchmarks/uploads.py` with metadata replies replaced by constants, and two uploads at a time. The clusters ran side by side and took turns.

| Change, in ms of CPU an upload | Before | After | Kept |
|---|---|---|---|
| Shards as length-prefixed messages, decrypted into their final buffer and encrypted 256 KiB at a time. Five servers, five bursts | 152 (146-177) | 138 (124-168) | Yes |
| Parity by ISA-L in place, instead of through pyeclib's copies. The same series | 138 (124-168) | 130 (122-142) | Yes |
| The same alone, for 3, 5, 9 and 15 servers: medians of seven | 8.1, 8.8, 10.7, 12.2 | 7.0, 6.5, 7.3, 8.7 | |
| `SO_RCVLOWAT` of up to 192 KiB. One server with its metadata, and members paced to 40 Mbit/s with 1,448-byte segments, three bursts | 170 (167-203) | 112 (111-147) | Yes |

Loopback benchmarks hide the last cost. A real member's packets arrive a few at a time, and each wake-up costs a system call, an exception
in `ssl` and, once a record is complete, a pass through aiohttp. The mark never exceeds the bytes that must still arrive. For a member it
is dropped after 0.25 s, so that a stalled upload resumes from its last record.

The messages share `peer_port` and its mutual TLS, selected by ALPN, so no firewall rule changes. Up to eight connections from a process to each
server stay open between rounds, with TCP keepalive. The stored records are byte for byte pyeclib's.

| Not built | Why |
|---|---|
| Blocking threads with `SSLSocket` | It makes several system calls and releases the GIL for each 16 KiB record, and measured slower above. Cancellation, hedging and revocation would be written a second time. |
| Segments instead of shard files, and `O_DIRECT` | Opening and syncing files is 3.5% of the remaining samples, and writing them and the spool 10%. That does not pay for a new stored format. |
| No spool for fast uploads | An estimated 15-20 ms. Another worker could not report or resume such an upload. |
| One shared buffer for downloads | Reading and verifying a step from the page cache is an estimated 2.5 ms of 21. |

What remains is flat: the kernel 35% (sockets 10%), the interpreter 24%, copies 13%, OpenSSL 16%, and the hashes 5%.

## OpenSSL on the socket, and other ties

A profile of the reference round on five servers, at a load average of 90-115, gave the HTTP workers 99 core-seconds, or 250 ms an upload: the kernel 37
(files 19, sockets 9, page faults 4), the interpreter 25, libc 14, OpenSSL 14, and the hashes and ISA-L 4. On an idle machine they take 84-95 in a round
without a [disk stall](acknowledgement-stalls.md). The record of a finished upload did not appear among the 40 most sampled functions.

uvloop passes TLS through two memory BIOs, which copies every byte three more times at each end. A transport on a non-blocking `SSLSocket` avoids that.
It is in ee0347bc, where it also lacks the later fix of [a cut upload](bugs/upload-cut-before-its-handler.md).

| Attempt, on a busy machine: medians and ranges | Before | After | Kept |
|---|---|---|---|
| That transport between two otherwise idle processes, nine runs (core-s per GB: sender; receiver) | 1.26; 1.54 | 0.81; 0.94 | |
| The same with AES-128 and TLS 1.2 | 1.26; 1.54 | 0.77; 0.88 | No |
| That transport in five servers, ten simultaneous bursts of 24 (ms an upload) | 167 (152-185) | 169 (159-195) | No |
| The same, for downloads (ms per 13 MB) | 17.5 (15.4-20.7) | 19.1 (16.5-22.1) | No |
| Erasure-code a batch with strided NumPy copies, on 3, 5, 9 and 15 servers (ms an upload) | 7.8, 6.6, 6.6, 7.7 | 6.5, 5.9, 7.1, 11.0 | No |
| Trim the heap of a busy process once a minute: page faults, `brk` and `madvise`, one run (ms an upload) | 8.6 | 6.4 | No: about 1%, and memory was not soaked |
| [Overwrite the files of deleted shards](shard-file-reuse.md) (ms an upload) | 168 (149-186) | 159 (150-171) | Yes |

The microbenchmark misled. In the servers, user time fell by about 8 ms and kernel time rose by as much: `ssl` cannot enable OpenSSL's read-ahead, so each
record of 16 KiB takes two system calls to read and one to write.

## Small uploads

With 600 updates of 50,000 parameters at once, TLS handshakes between servers took 45% of the HTTP workers' CPU
time in a round after a pause, as every real round is. A handshake costs each end 5 ms, and each of a worker's
64 slots opened a connection to every server. With 8 slots, the first round took 6.7-9.8 s instead of 11.2-15.4,
and the second 5.1-6.0 s instead of 5.9-6.5 (three alternating runs, which include etcd's
[timer slack](idle-cost.md#wake-ups) and 4c710b0). Fewer commits then share a Raft entry: 300-330 entries
a round instead of 190-200. Omitting session tickets saves the accepting server 0.7 ms. Omitting the CA's
certificate from the chain saved nothing.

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
| Runs of 32K, 128K or 256K values instead of 64K | 92 | 124, 89, 83 | Within the noise; see below |
| Huge pages for the reused buffers, which make `MADV_FREE` cheap: generating, quantizing, releasing, reading and writing | 228 | 186 | No: see below |

A later series, as CPU time on a busy machine:

| Change | Before | After | Kept |
|---|---|---|---|
| Quantize runs of 128K values: medians of 11 interleaved runs, which resolve the difference | 118 | 103 | Yes |
| Apply runs of 512 KiB instead of 128, with a scalar step size where possible | 90 | 74 | Yes |
| A separate in-place path for float32 | 74 | 65 | No: the arithmetic would be written twice |
| Free one block of 4 MiB first: quantizing runs of 64K values in a new process | 236-301 | 88-112 | Yes |

Until a process has freed a large block, glibc trims the heap after every run, which caused 36,000-61,000 page faults
an update. The benchmarks had hidden that, because they free large arrays while they start.

Commit 2c3053a applied and hashed steps while they arrived. That saves no CPU time, but on a limited link it should leave
only the write of the held model after the last byte. Together with Reno for downloads (424e22c), 400 downloads on
separate machines took 5.9-9.8 s, against 5.5-6.7 s at 328eec1. Before both changes, the two had tied. Those members
had fewer cores than in the earlier runs, so the cause is uncertain. Neither change had shown a gain, and both were reverted.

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

With the later changes above, 69fc6cd took 2.90, 2.66 and 2.69 s against Flower's 24.5, 23.0 and 21.8: a ratio of 8.5.
Those changes are a tie in whole rounds. Alternating b74cfa6 and 37d5286, rounds 2 to 4 took 2.4-3.6 s and 2.5-3.3 s,
and an upload on nine servers 158-246 ms and 152-247 ms. Uploads take 1.0 s of the round, downloads 0.75 s, and
building the model 0.5 s, since each of the five servers applies the step, hashes and erasure-codes 100 MB on the
same 8 cores. A ratio of ten needs most of that last part removed.

## A small model

600 members with 50,000 parameters on 8 cores, alternating, with the same benchmark and workload:

| Commit | First round (s) | Second | Third | Servers' CPU in the third (core-s) |
|---|---|---|---|---|
| 328eec1 | 24.6, 19.5, 13.5 | 10.0, 10.1, 8.7 | 8.1, 8.7, 6.9 | 40, 43, 34 |
| 69fc6cd | 9.4, 8.6, 7.7 | 8.2, 6.4, 6.1 | 7.5, 6.0, 5.8 | 34, 28, 27 |

Every version of 69fc6cd was verified. The checker of 328eec1 reported a cosine of -0.11 in one of its own layers under
this workload, which was not investigated.
