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
