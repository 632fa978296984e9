# From close to the next version

Figures are from the reference load (400 live and 200 stored updates of 100 MB, 9 servers of 8
cores), unless stated. Runs on separate machines were not alternated.

## Where the Gram matrices live

The baseline kept partial Gram matrices over each server's chunks, and sent all of them to the
layers' servers at every close: 52 MB into each, and 0.6-1.4 s, mostly in copies. Now a pass sends
only its new rows, as float32, and the layers' servers keep the sums. The reduce stage takes
0.06-0.2 s. The price is that losing a server loses its layers, so all rows are computed again; that
is hidden behind the decoding that the loss needs anyway.

## Rows computed while the round is open, against all at close

The other side is the same code with `_MIN_PRODUCTS` set out of reach. Both ran on the same machines,
20 minutes apart, with all uploads at once; the rounds with history are shown, and all were verified.

| | While open | All at close |
|---|---|---|
| Close to downloadable (s) | 3.0, 3.2, 3.6 | 6.1, 6.4 |
| Gram and reduce stages (s) | 1.3-1.6 | 3.8-4.2 |
| CPU of all servers in a round (core-s) | about 1,900 | 1,520 |
| Peak memory of a server (GB) | 1.8 | 1.4 |
| The burst of uploads (s) | 51-53 | 50-59 |

Precomputation stays: it is what meets 5 s, and the extra 25% of CPU is spent while the network is
the limit. Each pass reads every row, so it waits for 32 new ones, and none starts just before a
close. A pass that was still running at the close delayed it by 1.3 s in one round.

## A few missing shards

The baseline took 14-16 s in rounds 2 and 3, with 6.8-7.7 s in the weighted sum. Wrong guess: the
page cache had been evicted. Reading every shard took 0.5 s. One server had been left out of about
35 writes by a 1.5 s hedge, and fetched each missing 64 KiB chunk with a round trip of its own, in
both passes. It now fetches a missing row's chunks in batches and keeps them, the hedge is 3 s, and
repair is throttled by the bytes that it moves. The weighted sum takes 0.4-0.6 s.

## Building the model

Gathering the direction at the coordinator and writing the model and the direction from there would
move 0.5 GB through one machine, about 2 s (estimated, not built). Every server needs the model for
downloads anyway, so each gathers the direction, applies it, and encodes its own shards locally;
the digests must agree. With 24 members:

| Change | Assemble stage (s) |
|---|---|
| One worker encodes each object | 1.1-1.8 |
| All workers encode (that phase: 0.1 s) | 1.0-1.4 |
| Fetch 32 chunks at a time instead of 128 | 0.5-0.8 |
| 12 chunks | 0.9-1.1 |

The gain of the third row did not carry over to the reference load, where the stage takes 0.8-1.1 s
against 0.9-1.3 s before, so part of it was noise. The limit is 0.32 s for 89 MB into each server.

## Decoding after a loss

Batches of 8 stripes and of 32 took the same time (49.6 and 49.4 s with four servers lost), and the
smaller used 0.5 GB less memory. Preferring raw chunks to parity, and alternating decoding with
local work, changed nothing measurable (27.4 s before, 24-27 s after, with one server lost): the
stage is bound by the slowest survivor's network.

## Checksums and the page cache

xxh3 verifies a 64 KiB chunk at 44 GB/s a core, and blake3 at 5 GB/s. Fragments only need protection
from corruption, so they use xxh3; an update's identity uses blake3, and a model's digest SHA-256.

On these machines a first touch of memory costs 0.9-2.4 s of CPU per GB, against 0.3 for a page
that was just freed. Shards therefore store parity after the chunks and drop it from the page cache,
which by the layout needs 11 GB of cache a server instead of 20. On one machine it gained nothing:
file writes fell from about 18% to 10% of the profile, but the round did not get shorter.

## Servers that answer heartbeats but fail their stages

The fault campaign found three faults in the rule that leaves such a server out.

| Rule | Failure |
|---|---|
| Exclude every server that failed twice, for 60 s | A 3 s partition kept a server out for a minute. |
| The same from 4 s, doubling | Both ends of one broken link were excluded, no majority remained, and the same attempt was repeated for ever. |
| Exclude one server after two identical attempts | Four stalling disks made their servers go down in turn, so no two attempts were alike: 67 s without a round. |

Now a server that goes silent in any attempt after the first is excluded too, and exclusions last
until an attempt succeeds. The first failure is free, because excluding a server costs a decode.
