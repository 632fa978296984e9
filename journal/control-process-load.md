# Why the coordinator changed without a fault

At the target load, the coordinator changed three times in six rounds. Its control process had just stopped answering merged metadata requests.

## What blocks the process

A sampler in the control process logged every delay of its event loop above 0.3 s, with 5,000 members on three servers and four cores.
The longest was 0.52 s. Nearly all were `plan_round`, the guard's check, the close or the commit, and most included about 0.1 s of garbage collection.
By the middle of round 2, the process that coordinated and merged had used 42 core-seconds, and a follower's 16.
On nine machines, decoding etcd's ranges took 40 s of the coordinator's 264, and workers logged 170 failures of the merging server in three rounds.

Wrong guess: those delays take the role away. No local run lost its coordinator, and neither change that was traced on nine machines had that cause.

## What takes the role

| Cause | Evidence | Change |
|---|---|---|
| The disk of etcd's leader stalled for 3 s, so no server had the metadata. The coordinator noticed that 2.5 s before the last other server, and resigned after 1 s. | Logs of nine machines | It resigns for its metadata after 4 s, unless a stalled link or a closed port shows that the defect is its own. |
| Its own disk stalled for 1.5 s under repairs, which was `disk_failing`. | Logs of nine machines | The same 4 s |
| A computation of over 2.25 s delays the heartbeats. | An injected one of 3.5 s | A peer asks the server's HTTP workers, which confirm for 5 s that the process uses at least 20% of a core. |
| With that fixed, two link probes timed out on its control port. Its last report said `is_responsive`, so the link counted as throttled. | The same test | The confirmation clears that flag. |
| After a computation, a probe's timeout fires before its reply is read. | The code | Such a probe is repeated once. |

The cost: a coordinator whose own etcd or disk fails is replaced 3 s later, and one that computes for ever up to 5 s later. A process that is
killed, stopped, asleep or starved is detected as before.

## Where requests are merged

| Option | Outcome |
|---|---|
| A thread | Not built. It shares the GIL. |
| The HTTP workers | Not built. They are busier, and four mergers send four times the batches. |
| A process with its own port | Not built. Existing firewalls would block it. |
| **A process that receives connections from the control process** | Chosen. The control process peeks at the ClientHello's ALPN, and passes the descriptor on. |

That process starts at its first connection, so only servers that have led etcd with at least 64 members have one. Its resident size was 98 MB, part of it shared.
Moving the heartbeats to a process too was not tried: the reports' inputs are all in the control process.

## The latency of a merged request

Between sites, the uploads are bound by latency. Each member makes at least four merged requests in sequence, and one took 0.44 s on nine machines.
A trace showed that the merger confirmed each batch on its four successors, in whichever sites they were. It now asks all peers once in 64 calls, and then
prefers those that answered first. A batch takes about 120 ms if the nearest site is 40 ms away, which is one round trip for Raft and one for the confirmation.

Nine servers on four cores, in three sites 40, 60 and 80 ms apart as in `benchmarks/three_sites.py`, with 20 members at a time and a tiny model.
Three alternating runs of about 130 members each, in seconds. The faster JSON parser is in the same commit.

| | Before | After |
|---|---|---|
| Status p50 | 0.28, 0.30, 0.31 | 0.27, 0.28, 0.30 |
| Status p90 | 0.42, 0.43, 0.47 | 0.34, 0.40, 0.42 |
| Upload p50 | 1.13, 1.16, 1.12 | 0.99, 1.08, 1.15 |

That is about 5%, and less than expected: the successors are already the nearest peers for some leaders, and the runs did not fix the leader's site.
The rest is the way to the leader's site, the wait for the batch, and those two round trips.

## Large reads

A confirmed read of a changing range receives it up to 13 times from five members. Equal entries are now decoded once, and replies are parsed
by `pydantic_core`: 1.6-3.1 ms for 4,000 entries, against 3.8-5.3. Their gains in a round were not measured separately.

Not built: asking the peers only for their revisions, and then reading each member once at the highest. It would save up to eight of those
transfers, but changes the argument by which a damaged member is detected. While a round is overdue, the guard's check reads more entries than any other task.

## What remains

One run of 7bb3b445 on nine machines had no change of the coordinator, and no timeout of a merged request. One run cannot show that none occurs.

- Planning, the close and the commit still run on the event loop.
- A stalled disk under etcd's leader stops the metadata of all servers until it ends or the leadership moves.
- A worker stops merging after one timeout, even if the cause is such a stall.
