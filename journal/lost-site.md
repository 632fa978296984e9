# Fetching a lost site's tiles

## Problem

With 4,000 rows on nine servers, a site killed at the close took 103-115 s until the download, against a limit of 27. The traces showed four causes in the fetch.

| Cause | Change |
|---|---|
| The first pass cancelled the prefetch, and each pass then fetched its own rows before it computed. A new session forgot which rows were done. | `SubstituteFetcher` fetches all rows in the passes' order, also during reductions and elections. A pass waits only for its rows. |
| A worker had two rows in flight, so the round trip bounded the rate. | A task is sized to last 12 round trips, from 12 to 96 MiB. On a local network or a saturated link, it stays at the minimum. |
| Survivors saved whole decoded stripes, twice the required bytes. They wrote 8 GB each, and the free space fell to 2.6 GB. One was then `disk_failing`, and lost the coordinator's role, which cost 14 s. | Whole stripes are saved only up to 1.5 GiB. A further failure in a larger round fetches the affected stripes again. |
| [A repair deleted tiles](bugs/released-extra-shards-refetched.md) that the round still needed. | They are saved. |

## Measurements

One server fetched its share of rows of the 100 MB model from five others, in network namespaces on five shared cores: two in its site, and three 80 ms away.
Links had 0.25 GB/s and an MTU of 60,000. The saved files were equal in all runs. "Before" is 6993685d, whose fetch is that of e91ea723; the latter refuses the current sources.

| Workers; rows | Before | Now | Rate after the start |
|---|---|---|---|
| 8; 1,000, three alternating runs | 8.6, 8.2, 8.5 s | 6.7, 6.3, 6.5 s | 0.17 to 0.24 GB/s |
| The same, one pair with earlier sources | 7.2 s | 6.4 s | 0.20 to 0.24 GB/s |
| 2; 400, one pair | 9.9 s | 3.9 s | 0.05 to about 0.18 GB/s |
| 8; 150, on 200 Mbit/s with an MTU of 1,500, one pair | 9.0 s | 8.7 s | The link's |

The workers' CPU time fell from 9.0 to 6.5-8.4 core-s. A worker can now buffer 48 MiB instead of 6. The overlap and the smaller writes were not timed by themselves.

## What stands in the way

- **The bytes.** A Reed-Solomon decoder needs k fragments of a stripe and holds one, and the passes' sums are not linear in the code's field. So 4/5 of 7/9 of all rows must move.
- **The busiest server has up to 1.21 times the mean of those stripes** for this model: 24 against 19.8, which is 28 s instead of 23 at link speed.
  Rotating the order of successors lowered the worst case over 33 model sizes from 1.43 to 1.29, but the mean only from 1.11 to 1.10, so it was not kept.
  An even division would move tiles at a further failure.
- **A pass over all rows starts when its last row has arrived,** although two thirds of its tiles are local. Starting with those needs priorities in the workers' queue, and tasks of home tiles only.
- **The takeover.** Survivors saw the kill after 0.4 s, and the new term began after 2.6 s, which etcd's election probably explains. The successor's reads took another 5.5 s, on nine servers that shared five cores.
  The prefetch covers that time when there are thousands of rows, but not at the reference load. Nothing here shortens it.

## Wrong guesses

- The 8 GB of writes were first taken for repairs.
- With an MTU of 1,500, every variant fetched 0.08 GB/s. The bottleneck was the benchmark's packet forwarder.
- Preferring sources in the same site was not built. Four of the five other survivors are needed anyway, so it would save about a sixth of the bytes between sites, and none of a server's.
