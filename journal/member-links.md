# Members on slow links

## Problem

On a link of 1 to 2 Mbit/s with a fault every 30 to 60 s, transfers should repeat at most 10% of their bytes. A member whose
process restarted that often received 276 MB of a 100 MB model, and never got past byte 14,000,000.

## Measurements

`benchmarks/member_links.py` runs real member loops against three servers, all on one shared core. The links are `tc` queues of
200 ms with no other delay. The model and the float32 update have 12 MB each, and rounds last 40 s. Each number is one member's
bytes on the link per byte of its completed transfers. Each commit was run once.

| Fault | Mbit/s | Download, before | After | Upload, before | After |
|---|---|---|---|---|---|
| None | 2 | 1.06 | 1.06 | 1.06 | 1.06 |
| Reset | 2 | 1.06, 1.07 | 1.06, 1.06 | 1.06, 1.06 | 1.06, 1.06 |
| Silent drop | 2 | 1.08, 1.09 | 1.07, 1.06 | 1.14, 1.32 | 1.06, 1.06 |
| Restart | 2 | 1.85, 1.16 | 1.06, 1.07 | 1.50, 4.54 (unfinished) | 1.06, 1.06 |
| None | 1 | 1.04 | 1.04 | 1.06 | 1.06 |
| Reset | 1 | 1.05, 1.05 | 1.05, 1.05 | 1.06, 1.06 | 1.06, 1.06 |
| Silent drop | 1 | 1.09, 1.09 | 1.06, 1.06 | 1.38, 1.30 | 1.06, 1.07 |
| Restart | 1 | Unfinished after 35 MB, twice | 1.04, 1.04 | Never began | 1.11, 1.13 |

All 18 updates of the members with faults committed; before, 15 did, and three were not sent in 290 s.

The last cell showed a cause that nobody had guessed. The kernel of a killed process keeps sending its 512 KiB of unsent bytes,
while the new process sends them again. A resumed upload now waits until the server's offset stops growing. `SO_LINGER` 0 would
discard those bytes instead, but would also change what every timed-out request delivers, and was not built.

A second run had that wait, three members for each case, and rounds of 72 s, which is the default of 600 s scaled like the model.
With restarts at 1 Mbit/s, uploads measured 1.06, 1.07 and 1.06. At 2 Mbit/s, downloads measured 1.06 to 1.08 (1.07 without faults) and
uploads 1.06. All 18 updates at 2 Mbit/s committed, and each member, which began with no state, contributed to round 2.
A 100 MB model was not run.

The changes were not measured one by one. An earlier test, whose resets arrived through a router and with offloaded segments,
saw uploads change servers after a reset. This benchmark does not reproduce that, so only a unit test covers the longer grace.

### On an idle machine

Three runs of 50ab2be on 4 cores, with `--repeats 1 --timeout 235 --round-seconds 30`. At 2 Mbit/s, every ratio was 1.05 or 1.06, with 3 or 4 faults for each member
and without faults, and all 18 updates of the members with faults committed.

The cases at 1 Mbit/s measure nothing with those options. A download and an upload take over 200 s, which exceeds `max_staleness` of 6 such rounds, so no update was acknowledged.
Their download ratios (1.25-1.26 with resets, 1.19 with drops, 1.02 with restarts) would also count a download that the timeout interrupted.

## Downloads

| Question | Chosen | Not chosen |
|---|---|---|
| When to write | After the first second, and at any failure | Always: a fast link would write every model twice. |
| Concurrent processes | No lock. They write equal bytes at equal offsets, and another download replaces the file. | A lock, which a paused process would keep. |
| Power loss | No sync. The SHA-256 finds damage, which costs one whole download. | A sync for each block. |
| Full or read-only disk | Delete the file, and continue in memory. | |
| A newer version exists | Finish the old one into the held copy, and fetch the steps, if `HEAD` shows that this needs fewer bytes. | Starting again, which never ends if a download outlasts a round. Returning the old one, which may be days old. |

`GET` cannot ask for the sizes: it records the latest version for the member (P2), after which the servers refuse the older one.
A release that is replaced during its download still starts again, since the servers serve only the current one.

## Uploads

- `upload.partial` names the server, the upload ID and a hash of the request. An ID derived from the update ID needs no file, but
  servers before 0.5 do not check the prefix, and would join the bytes of two trainings.
- After a failure, the client awaits the server with its bytes for half the time that they took, unless a peer reports it as
  down. A probe that is silent is repeated on a new connection, because an idle one may have been dropped with the request's.
- The server writes what it has received every 0.5 s.
- The client polls `GET /v1/uploads/{upload_id}` while a receipt is late. A shorter timeout would duplicate the work of busy servers.
  `GET /v1/updates/{update_id}` could return the receipt of other content, and keeping the received file would cost its size on the
  disk. The server therefore keeps the two IDs of each member's last upload.
