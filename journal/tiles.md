# Storing compact updates

**Rows are cut into tiles that cover the same values in every encoding, and each tile is one chunk of
the erasure code.** Every version still keeps a whole snapshot.

## Problem

A healthy round must move no update after ingest, so every encoding has to put the same coordinates
on the same server. Format 1 cut the float32 vector into chunks of up to 64 KiB, whose size depends
on the number of servers. Blocks of 64 values that end at those boundaries would make the client's
encoding depend on the cluster, and would round the two copies of a tied tensor differently.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Keep the chunks, and store a straddling block on both servers | Two servers would have to agree on that block's scale in the step. |
| Keep the chunks, and pad each to the largest | One chunk of exact biases is 7.5 times the size of a quantized one. |
| Concatenate each server's chunks into one stream | After a failure, tasks that are smaller than a stored chunk would fetch it 2 to 3 times. A restore onto another number of servers would have to transcode. |
| Tiles, filled in coordinate order up to 17,408 bytes in int4 | Chosen. |

An update's tiles are the uploaded bytes with zero padding, on any number of servers, so backups copy
them unchanged. The object's ID names its encoding and chunk size, which therefore reach the catalog,
repair and the checksums with no other change.

Costs:

- A float32 upload is padded to the largest tile, so its buffers and small tensors take up to 7.5
  times their size on disk. That matters only for a model that is largely buffers.
- Rows of format 1 are not migrated. Their tiles are fetched like those of an absent server, and kept
  in the same cache until their members send new updates.

## Snapshots

The plan was to make only the step durable, with a snapshot every few rounds. That needs chains for
retention, pins, rollbacks, backups and model replacement. But every server builds and hashes the
whole model anyway, for the digest and for whole downloads, and it encodes its own shard while it
hashes. The whole stage takes under 0.5 s for 100 MB, and no snapshot crosses the network. The chains
were not built. The price is disk: `retained_versions` whole models, as before.

## Erasure code or replication

Commit fabc0d1 stores f + 1 copies. The reference load on the same 9 servers, one run each:

| | Erasure code | Replication |
|---|---|---|
| 400 uploads | 7.8-9.0 s | 18.7-19.7 s |
| Acknowledgement, p99 | 0.8-1.3 s | 1.9-2.1 s |
| Whole round, third round | 16.5 s | 27.1 s |
| CPU of all servers, third round | 580 core-s | 858 core-s |
| Close to publication, four servers killed | 16.1 s | 11.8 s |

Replication gains 4 s in the rare round that loses four servers, and loses 10 s in every round. Both
recompute every Gram entry after the failure. The erasure code stays.

## The layout in use

An update is stored in the [encoding](../docs/encodings.md) in which it was sent, without its frozen tensors.
Its chunks are tiles, which cover the same values in every encoding: up to 32,768, in 17 KiB as `int4`
or 128 KiB as `float32`. Tiles are padded to one size, and a value that is never quantized takes the
space of 7.5 others. Other objects have chunks of at most 64 KiB. Every k chunks form a
stripe, which a Cauchy Reed-Solomon code extends to N fragments. Server i's shard is one file with
one fragment of every stripe, each with a checksum. Chunk c lies raw on server c mod N, so every
server computes on 1/N of every layer from its own disk, and a healthy round moves no update after
ingest.

| Servers that took the write | Shards stored | Example, N = 9 |
|---|---|---|
| All N | One each | 1.8x the object's size |
| m < N | Enough that any m − f of them hold k distinct shards | m = 8: 2.6x; m = 7: 2.6x; m = 6: 3.4x |
| Only k | k each | 5x |

A server that takes 3 s longer than the majority (or four times as long, if that is more) is left
out of a write, and a read asks other servers too. In the background, each server rebuilds its missing or corrupt shards at up to
`repair_bytes_per_second`, deletes extra shards once all N home shards are intact, and verifies all
checksums every `scrub_interval_seconds`. While a server is away, the others share its chunks,
decode each once, and keep them on disk if there is room.
