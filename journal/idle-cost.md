# The cost of waiting

## Problem

In a ten-minute round on 3 servers of 2 cores, etcd and the control processes took 600 of 1,000
core-seconds. The targets are 0.03 cores for an idle server, and 250 core-seconds for the round.

The Raft entries came from the position counter (a read and a write, twice a second on every server),
and from a dozen loops that polled every 0.5 to 5 s. Every server fetched the whole catalog as JSON
every few seconds. A status request made four reads in sequence. SQLite was polled every 20 ms for
each watched prefix.

## Results

`benchmarks/idle.py`: 600 members, 400 live, a tiny model, about 1,000 objects, `cpu_count = 2`, etcd
3.4.23, all servers on one AMD EPYC VM. Figures are cores per server, all processes included.

| Otherwise idle VM, three alternating runs | 328eec1 | 90e40f5 | Raft entries a second |
|---|---|---|---|
| Idle, 1 server | 0.118-0.120 | 0.014-0.017 | |
| Idle, 3 servers | 0.170-0.177 | 0.036-0.040 | 31, then 1.3 |
| Idle, 9 servers | 0.249-0.258; one run timed out | 0.058-0.065 | 79, then 3.6 |
| 3 servers, 600 status requests a second | 0.81-0.90 | 0.16-0.17 | 269-333, then 16 |
| Median latency of those requests | 59-71 ms | 90-128 ms | |

| Busy VM, 3 servers | 328eec1 | 383cad2 | Raft entries |
|---|---|---|---|
| 600 members in long polls, with their readiness probes (two alternating runs) | 0.36, 0.44 | 0.12, 0.14 | 72 a second, then 4.7 |
| A round with uploads over 570 s (one run each, concurrently) | 451 core-s | 194 core-s | 20,798, then 6,666 |
| A round at once (three each, concurrently) | 3.1-3.6 s; 17-19 core-s | 2.7-3.3 s; 12-14 core-s | 2,220, then 220 |
| The same with 600 pollers | 5.5-6.3 s; 34-39 core-s | 3.3-4.0 s; 15-18 core-s | 2,500, then 270 |

## Each change alone

Each was disabled in the final code, on the busy VM with 3 servers, for one or two periods of 40 s or
two rounds. Idle CPU time is about 40% higher there than on the otherwise idle VM.

| Change | Without | With |
|---|---|---|
| Positions advance after writes, so the contact probe's read is skipped too | 0.089-0.092 idle | 0.052-0.054 |
| Garbage collection waits for a change, and fetches only new records | 0.080 | the same |
| The coordinator scans for unreachable objects only after a relevant change | 0.065-0.071 | the same |
| Timers fire at multiples of their interval, and share etcd's status request | 0.065-0.068 | the same |
| Long polls expire together | 0.208 waiting | 0.110 |
| Status batches start 0.2 s apart under load | 0.656 polling; median 29 ms | 0.195; 133 ms |
| Independent commits share an entry | 2,180 entries a round; 14.6-14.9 core-s | 320-330; 11.8, and 22.1 in the first round after a long pause |
| A known member is authenticated in the handler's read | 280-300 entries; 11.1-12.4 core-s | the same |
| One Go thread for etcd on 2 cores (idle VM, against `cpu_count = 4`) | etcd 0.024-0.029 | 0.017-0.018 |

Authenticating in the handler's read gains nothing in a burst, whose reads were batched already. It
removes one entry from a lone request. Not measured alone: SQLite's commit signal, the other loops'
watches, the watchdog's shortcut, and waking the coordinator by a count of watch events.

## Wake-ups

The first guess was that Raft entries were the whole cost. What remains is wake-ups, which are
expensive on these VMs. Three bare etcd members with no client, on the busy VM:

| Setting | Cores per member |
|---|---|
| Two Go threads | 0.016-0.020 |
| One Go thread | 0.009-0.013 |
| Heartbeats every 200 ms | 0.013-0.015 |
| Backend commits every second | 0.014-0.017 |

The last two were rejected: one leaves five values for the randomized election timeout, and the other
gains too little. The control process adds heartbeats and probes of ports and the disk, whose intervals
determine how soon a failure is detected.

Most of etcd's 370 wake-ups a second are probably Go's monitor thread, which polls every 20 µs after any activity.
A timer slack of 1 ms (`PR_SET_TIMERSLACK`) leaves 180, and 5 ms leaves 145 with no further gain. Seven bare clusters of three
ran at once on the busy VM, each with about 20 entries a second:

| Setting | CPU of a member for an entry (ms) | Median latency (ms) |
|---|---|---|
| Four Go threads; one | 2.36; 1.95 | 5.7; 5.3 |
| The same with the slack (kept) | 1.72; 1.54 | 5.1; 5.5 |
| The slack and two threads; `GOGC=400`; backend commits every second | 1.61; 1.77; 1.50 | 5.1-5.5 |

A waiting member used to probe `/readyz` every 5 s, at about 1 ms each. The server now writes `100 Continue` to all
long polls every 4 s while it is ready, and the client probes after the same 5 s of silence as before. With 200 members,
an HTTP worker fell from 0.044 cores to 0.012. Some proxies cannot relay interim responses, so the request asks
for them in a hop-by-hop header. Members behind a reverse proxy, and earlier clients, still probe.

Workers tick twice a second instead of five times, with their other timers: an idle HTTP worker fell from 13
wake-ups a second to 3. Not measured alone: `TCP_DEFER_ACCEPT`, which hides port probes from the probed process, and
skipping the disk probe's third write when it cannot change the median.

Together, in three alternating runs of b74cfa6 and 37d5286, an idle server among three fell from 0.043-0.048 cores to
0.031-0.039. A round over 570 s fell from 139 core-seconds to 114 (one run each, concurrently, on the busy VM).
Among nine, the control process alone takes 0.022-0.030 cores, with 64 heartbeats and 8 port probes a second.

While uploads trickle in, positions and contact probes run at their full rate. They are most of the
6,666 entries above.

## Failures and trade-offs

- etcd's quota overlooks puts in nested transactions, also under the NOSPACE alarm. A group therefore
  has a put in its unused failure branch.
- The coordinator first derived the number of admissions from revisions. Grouped commits share one, so
  it counts events instead.
- The first version did not watch the keys of large values, so a deleted value's object stayed for a
  minute. A task must watch everything that it reads.
- A replica of the metadata in every HTTP worker was not built: each write would be sent to every worker.
- A disk copy from the last 10 s of an idle cluster is no longer recognized by its position. It lacks no
  write, only the entries of reads.

## Fifteen servers

Three idle clusters of 100 members ran at once for 60 s on a busy VM, each in its own network namespace. Figures are cores of all 15 servers, from one run.

| | Control | etcd | Workers | Monitors | Total |
|---|---|---|---|---|---|
| cd14299 | 1.12 | 0.69 | 0.07 | 0.01 | 1.89 |
| ab37aa8 | 1.10 | 0.64 | 0.10 | 0.09 | 1.93 |
| With the changes below | 0.92 | 0.62 | 0.07 | 0.09 | 1.70 |

The revocation list is read once per check instead of once per connection, which took 4.6 ms a second in a control process and now takes 0.4. From seven servers on,
a server with little traffic omits every second unchanged heartbeat. Reported sizes have 8 significant bits, and the roles are cached for four inputs. Those three were not measured alone.

The guess was that a few pollers dominate. They do not: beside the heartbeats, no task takes over 3% of a control process, and a quarter of etcd's samples are context switches.
Publishing all positions at the same moment, and sharing one hash among a comparison's peers, were not built. Both touch the protection against old or damaged disks, for an estimated tenth.

With 400 updates of a tiny model on five servers, cd14299 and b0103202 ran at once on the busy VM, one run each, and all models were verified.
Uploads over 10 s took 63-65 and 31-35 core-seconds. Uploads over ten minutes took 504 and 352. The aim of a third was missed.
