# When a round changes its servers

## Problem

Every job took the servers that were eligible at that moment, and an attempt was abandoned once one of them had been slow for a second.
At the target load, a server was `slow_cpu` for 21 s after the close. Leaving it out cost 50 s, for its tiles and Gram matrices.
A site that rejoined during the reference round made that take 15 s until its publication, against 6 s without the site.

## Design

From 120 s before its earliest close until its publication, a round with over 256 MiB of rows for each server keeps its servers (`compute/round_servers.py`).

| Server | Computes | Builds the model |
|---|---|---|
| Its CPU, disk or workers have become slow or stalled, and it still holds nearly all of its shards | Yes, until a stage fails or [a takeover would have ended](bugs/disk-stall-drops-round-server.md) | No |
| It has returned | No, unless a majority needs it | Yes, so that it serves the version at once |
| It is in the round, and has just repaired its shards | Yes, from the next pass | Yes |
| It has any other defect | No | No |

A failed stage or attempt clears the record, so the choice after a failure is the same as before. Repairs run at a tenth of their rate while a round is being published.

## Measurements

Five servers in three sites 40-80 ms apart, with 2.5 million parameters and the threshold scaled likewise. Both versions ran at once on the same five cores of a loaded machine,
and every version matched float64. "Before" lacks these changes and those of [the fetch](lost-site.md) but the first. **These are single runs.** Seconds from the close to the first response:

| Case | Before | Now |
|---|---|---|
| A server falls to 30% of its CPU time after the last upload; 200 Mbit/s a server | 7.2, 7.4 | 5.1 |
| The same, but it is the coordinator, which resigns 22 s before the close | | 2.5 |
| It is slow throughout; 100 Mbit/s between sites; rounds 1 and 2 | 10.4, 6.6 | 5.5, 5.1 |
| The same with 40 Mbit/s and queues of four packets, which dropped connections in both versions | 17, 24 | **37, 57** |
| A server returns 35 s before the close | 2.2 | **2.6** |

The last row refuted the first design, in which a returning server always waited for the next round: with time to catch up, it helps. Hence the 120 s, which is about
three times what the target load needed. The fourth row was not explained. Its coordinator changed twice in the new version, and never in the old.
One suspect was fixed afterwards: rows whose tiles were already on the disk made the fetch tasks grow, whatever the links could carry.
One more pair of runs then took 10.6 and 22.0 s, against 15.3 and 19.0 s at 6993685d, and neither changed its coordinator. It includes all other changes since that commit.

## Not solved

- A coordinator that becomes slow resigns, and its successor has no record, so it leaves that server out.
- A server that is slow from a round's start is still omitted from the writes. With five servers, these then send seven shards instead of five, and its repair an eighth.
  On capped links that probably costs more than waiting for it would. Deciding that needs the links' capacity, which a probe of 1 MiB does not show between distant sites.
- A round that closes on `min_updates`, after its `round_seconds`, is always near its close. A returning server then waits for the next round.
