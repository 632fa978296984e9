# Scheduling a burst of uploads

Figures are from the reference load (400 uploads of 100 MB at once, 9 servers of 8 cores) on virtual
machines that move 0.20-0.39 GB/s each way and lose packets when saturated. Each row is one run of
one to four rounds; the runs were not alternated, and machines differed by up to 2x.

## Problem

The baseline stored the burst in 53-67 s, but acknowledged an upload up to 36 s after its last byte
(p99 15-20 s). The target is 2 s. A member's last byte only means that the rest is in socket
buffers, and the kernel had grown those to tens of megabytes.

## Steps

| Change | Burst (s) | p99 after the last byte (s) | What we learned |
|---|---|---|---|
| Baseline: batches of the oldest upload first | 53-67 | 15-20 | An older upload from a slow sender preempts a nearly finished one. |
| Fewest bytes left first, a 2 MB receive buffer, 512 kB unsent at the client | 48-61 | 1.3-12.8 | The remaining outliers had a slow first 4 MB, were taken for slow links, received whole, and then queued last. |
| Stream as soon as the latest rate allows | 52-66 | 1.7 | 95% were done at 45 s, and five uploads at 61-66 s. |
| `TCP_WINDOW_CLAMP` in place of the fixed buffer | 47-49 | 5.0-5.3 | Wrong guess: it bounds the window, not the unread bytes. It did remove the tail. |
| Fixed buffer again, and read 0.5 MB of each queued upload every 2 s | 48-58 | 1.3-1.9 | Kept. |

The tail came from the fixed buffer: the kernel counted drops in closed windows, and a sender that
keeps losing its retransmissions backs off for tens of seconds. The trickle reopens the window.

Three more changes address single connections that stall after packet loss. We did not isolate their
gains: a shard request is repeated on a second connection after 1 s (one stalled request used to
drop a healthy server from the write); retransmission backoff is capped at 3 s where the kernel
allows (it did not shorten the tail of 2,000 downloads); and the client resumes a body that stops
moving for 4 s (download) or 10 s (upload) on a new connection.

## A paused server

One server is stopped 15 s into the burst. Detection takes 2.25 s, and every write in progress then
needs five extra shards, 100 MB for a nearly finished upload.

| Design | Burst (s) | p99 (s) |
|---|---|---|
| Finish the pass, then write the extra shards | 95 | 31 |
| Choose servers at the first batch, and catch up at once | 72 | 11.2 |
| Catch up six batches at a time, all uploads alike | 80 | 12.7 |
| The same, only for uploads that are nearly received | 66-70 | 5.9-7.0 |

Parallel catch-up for everyone gained nothing, because the network was already full. Uploads to the
paused server itself start again elsewhere, at the back of the queue.

## Bugs that these changes caused

Reviews found all three before any release.

- Late duplicates of a shard's first and last request rebuilt a file with holes and renamed it over
  the acknowledged shard. Sealing now never replaces an undamaged shard.
- Parallel catch-up batches each ran the trickle, and their appends to the upload overlapped. They
  now take a lock.
- A second pass re-read the upload without checking that it was unchanged, so two passes could encode
  different bytes. Each batch now has a checksum.

## One machine

Eight batches in flight per HTTP worker instead of two made a round of 50 members on 5 local servers
take 17.7-24.2 s against 19.6-25.5 s (two alternating runs of three rounds). That is within the noise,
and it doubled the acknowledgement's p99, so two stay. A profile of that round shows no single
cause: 25% is the kernel providing new pages, 14% Python, 10% encryption, 8% etcd and 6% copies.

## Receipts after four of nine servers are lost

Each survivor then stores a whole copy, so it receives 5.3 GB of a burst of 400 compact updates: 18-26 s
at 0.2-0.3 GB/s, against 30-32 s measured. The acknowledgement's p99 of 7-10 s had another cause. The
trickle emptied the application's buffer every 2 s, so a queued upload had sent its last byte long before
its turn. It now reads 256 KiB. The p99 fell from 7.4 s to 2.0 s on nine machines (328eec1 against
26d73c8), and the maximum from 6.5 s to 3.2 s on a loopback interface limited to 2 Gbit/s (one burst
each). By calculation, a 13 MB upload that is queued for over about 45 s is still received whole.

The writer used to call back into the upload for earlier batches, six at a time. It now names the next
batch, and the caller reads it, which also removed the spool's lock. Catching up is sequential again. An
upload of three batches never had a parallel one; larger uploads were not timed.

## Stalled connections

On nine servers, 97% of 400 compact uploads were acknowledged after 7.4-7.8 s, at the network's rate, and
the last after 9.4-9.7 s, once 18 s. `ss -ti` and `nstat` showed two causes.

- The kernel advertises slightly more than a fixed receive buffer holds, and drops the excess. The sender
  then waits for its retransmission timeout, up to 3 s, although the window has reopened.
- BBR's policer detection can fire on a burst's losses. One connection was paced at 3.2 Mbit/s for
  about 9 s, with a round trip of 4 ms and an open window.

Five servers of 8 cores, 225 uploads from three machines, with the variants interleaved in one deployment:

| Variant | Bursts (s) | Dropped by full buffers, a burst | Slowest receipt (s) |
|---|---|---|---|
| Before | 7.5, 9.0, 6.3, 6.3, 7.7, 7.0, 8.6, 7.6 | 10-43 | 1.0-1.6 |
| Unlock the buffer while a batch is queued or stored | 8.0, 6.4, 5.9, **14.5**, 6.2, 6.1, 6.7 | 0 | 1.1-2.0 |
| Reno instead of BBR on short paths | 7.5, 7.3 | 6-11 | 1.2-1.6 |
| Both (kept) | 7.5, 7.9, 6.6, 6.0, 6.4 | 0-4 | 1.0-1.4 |
| Unlock, and restore the buffer's size after each batch | 6.8, 8.3, 8.5, **14.2** | 6-9 | 1.4-2.3 |
| Unlock between all reads | 9.8, 8.1 | 0 | 1.4-2.3 |
| That, with two slots a process | 6.5, **15.9** | 0 | 2.7-2.8 |
| Cap the client's retransmission timeout at 1 s | 8.1, 6.9 | 13-16 | 1.1-1.4 |

The median gain is about 1 s, and the ranges overlap. A single slow connection occurred in 2 of 26 bursts
with BBR and in none of 10 with Reno. That is too few to prove anything, so the evidence for Reno is
the pacing rate above. Long paths keep BBR, for the sake of members on lossy links.

Downloads have the same symptom. In nine bursts on nine servers, 97% of 400 were done after 4.1-4.7 s, and
the last after 4.6-8.5 s. Reno for them was [tried and reverted](transfer-cpu.md). A loopback interface limited to
2.4 Gbit/s did not reproduce the tail: 44 downloads took 3.2 s with either algorithm.
