# Which servers are slow

## Problem

Fixed limits decided it: 4 Mbit/s for a link, 0.5 s for a disk or a read from etcd, and nothing for a CPU. So a server at a fifth of
its CPU stayed `healthy` and doubled every round, while servers 80 ms apart on busy links refused members and lost their roles.

## Design

`rpc/lag.py` turns probes into verdicts, and `assign_roles` turns those into one set of stragglers. The reference is the duration within
which a majority's last three probes finished, so two of five servers can be slow, which a median over links would miss. A score that
each probe moves by one gives the hysteresis. [Health](../docs/health.md#slow-servers) has the thresholds.

| Option | Outcome |
|---|---|
| Time the real stages and writes | Not built. An omitted server has no such work, so its return needs probes anyway, and the times include distance and uneven layers. |
| Probe the CPU in the control process | Not built. Waiting for the GIL would make a busy coordinator look slow. The idle monitor process probes. |
| Only a fixed computation | Failed. At a load average of 80, healthy probes took up to 30 ms instead of 7, and hid a server that was stopped for over half of the time. Lateness minus the time in run queues has no such noise, and is a second probe. |
| Time a link probe from request to response | Not built, since [that had failed before](roles.md#busy-is-not-slow). Only the time with unacknowledged packets counts. |
| Allow for distance by the latest five handshakes | Failed. The queue of a 100 Mbit/s link raised them to 75 ms, which cleared the link. It is now the minimum of five minutes. |
| One timed-out probe is a verdict | Failed when the packet forwarder was a bottleneck that all links shared: nine false verdicts within a second. Between two busy servers, it now counts as one slow probe. |
| Count a server as busy for 2 s after its traffic | Failed. It hid a throttled etcd leader for one probe: members waited 12.3 s, and 8.9 and 11.4 s in two runs without it. |
| Saturation at half of the rate of an 18 ms probe | Too low for fast links: most probes of a lossy link did not count, and its verdict took about 20 s. |
| Omit the target of the first slow link | Wrong for about a second when the source was the slow server. The source's other links now break that tie. |
| Refuse members on every slow server | Not built. It may be the only server that a member reaches. A header moves the client instead; older clients stay. |

## Measurements

Five servers in namespaces, ten members and the 100 MB model, on a 32-core VM that ran other clusters too. Its load average was 40
to 180, and healthy rounds took 3 to 13 s accordingly. **Each figure is one run of 3 to 7 rounds, so ratios are uncertain by at least 25%.**
Every run checked each digest, update ID and reported accuracy. "Before" is 2b04e15.

### One slow server

`benchmarks/slow_server.py`. Mean round / 99th percentile of the acknowledgement, in seconds, after the first 10 to 15 s of the fault.
The healthy control, measured just before, is in parentheses.

| Fault | Before, load 50-80 | Load 40-50 | Load 60-90, an early version | Load 110-180 | Status |
|---|---|---|---|---|---|
| Off | | 2.3/0.28 (3.0/0.33) | 5.5/0.45 (4.9/0.35) | 8.3/0.97 (8.6/0.59) | `down` |
| 20% CPU | 9.2/0.51 (4.4/0.45) | 3.4/0.31 (3.3/0.32) | | 11.0/0.95 (8.4/1.08) | `slow_cpu`; before, `healthy` |
| 100 Mbit/s | 12.2/1.89 (3.8/0.31) | 3.3/0.33 (3.0/0.20) | 3.4/0.32 (4.1/0.43) | 16.8/2.86 (13.1/1.19) | `slow_link`; before, three states in turn |
| 5% loss | | | 4.6/0.45 (4.6/0.42) | 6.7/0.61 (6.0/0.31) | `slow_link` |
| fsync +80 ms | | | 4.7/0.46 (5.3/0.41) | 6.3/0.58 (6.5/0.38) | `slow_disk` |

Rounds took 0.8 to 1.3 times their controls, instead of 2.1 and 3.2 times. The goal of 1.25 times a round with that server off is
**not established**. In the quietest run, they took 1.5 times as long as that, while the acknowledgements took 1.1 to 1.2 times as long. The
likely cause, which was not isolated, is that a server that is off frees shared cores, whereas a slow one repairs its shards from its peers.

One later run of f5af1761 had 4 to 8 rounds a fault, at a load of 33 that rose to 137 toward its end. With the server off, it measured 1.96/0.20 (1.96/0.15).
At 20% CPU it measured 1.99/0.18 (1.88/0.18), at 100 Mbit/s 2.50/0.18 (1.62/0.13), and with slow syncs 4.64/0.41 (4.20/0.51). The slow link's first round took 14 s.

The rounds in which a fault begins took 1.2 to 4.6 times their control. A link's return to `healthy` took 35 to 59 s while its probes backed
off, and 12 s with a probe every 15 s. After the other faults, it took 3 to 5 s.

### Three sites

`benchmarks/three_sites.py --link-mbit 200 --round-trips 80`, with 2 + 2 + 1 servers, after the delay's first round.

| | Before, one round | Now, two rounds |
|---|---|---|
| Round; 99th percentile of the acknowledgement | 60 s; 24 s | 23 s; 5.5 s |
| Logged degradations | 26 | 0 |
| Changes of coordinator; of etcd's leader | 1; 1 | 0; 0 |
| Servers left out of a write | 10 | 0 |

The counts were 0 also in the first round, and in three rounds without a delay. 40 ms was not run.

### On an idle machine

Three runs of 50ab2be on an otherwise idle 32-core VM. Five clusters ran at once on disjoint cores and one disk: `three_sites.py --round-trips 0 40 80` on 7 cores,
`three_sites.py --round-trips 0 80 --link-mbit 200 --rounds 2` on 5, `slow_server.py --seconds 16` twice on 8 each, and `member_links.py`. Every record check passed.
Mean round / 99th percentile of the acknowledgement, in seconds, with the onset in parentheses. A phase has 10 to 70 acknowledgements, so that percentile is nearly the maximum.

| Condition | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No delay | 3.07/0.23 (3.05/0.28) | 2.77/0.27 (2.77/0.24) | 3.08/0.29 (3.07/0.32) |
| 40 ms | 5.56/0.57 (5.94/0.63) | 5.38/0.55 (5.78/0.57) | 5.32/0.52 (5.70/0.66) |
| 80 ms | 9.99/1.61 (12.29/0.96) | 9.22/1.03 (8.97/0.94) | 8.30/0.92 (8.20/0.90) |
| 200 Mbit/s | 16.71/5.21 (13.12/5.58) | 12.28/4.69 (13.40/6.27) | 14.52/6.38 (14.03/5.71) |
| 200 Mbit/s, 80 ms | 17.28/6.43 (22.84/8.26) | 16.29/5.42 (19.15/5.26) | 17.12/5.95 (17.62/5.08) |
| Off, first cluster | 2.50/0.21 (2.89/0.30) | 2.47/0.25 (2.55/0.28) | 2.58/0.24 (3.14/0.38) |
| 10% CPU | 2.70/0.62 (7.61/2.89) | 2.76/0.28 (3.99/0.85) | 2.77/0.29 (4.20/0.52) |
| 100 Mbit/s | 2.62/0.25 (15.43/2.24) | 2.71/0.29 (7.54/1.40) | 2.89/0.25 (7.88/1.50) |
| Off, second cluster | 2.40/0.23 (2.84/0.25) | 2.42/0.24 (2.57/0.21) | 2.71/0.28 (3.12/0.30) |
| 5% loss | 8.34/1.18 (5.65/2.22) | 2.68/0.31 (4.18/2.31) | 2.95/0.32 (8.90/3.13) |
| fsync +80 ms | 2.32/0.23 (3.92/0.64) | 2.48/0.22 (4.39/0.49) | 2.60/0.35 (5.09/0.43) |

The 18 healthy controls took 2.18-2.75 s a round. The coordinator and etcd's leader never changed. Members' requests failed only when a server was killed.

The goal of 1.25 holds for the round in 11 of 12 cases, and for the acknowledgements in 9. In run 1 with packet loss, the status named the server throughout, but the median from close to
download was 5.9 s against 1.4 s. The cause was not investigated. In the onset of 80 ms in run 1, two servers reported `slow_network` for one status sample each.
The server with 10% of its CPU time also alternated between `slow_cpu` alone and with `metadata_unavailable`. A slow coordinator and starved servers were not run.

### 0.5.0 against 0.6.0

The same five clusters, with e91ea723 and 18011c30 alternately on another 32-core VM and etcd 3.5. Every record check passed. The CPUs waited for the host for 67, 1 and 34 s in the
old runs, and for 49, 681 and 87 s in the new ones, so most differences are within the noise.

| Condition | e91ea723 | 18011c30 |
|---|---|---|
| No delay | 3.39/0.32, 2.44/0.17, 3.26/0.32 | 3.08/0.32, 4.13/0.36, 3.72/0.34 |
| 40 ms | 5.82/0.76, 5.46/0.56, 5.47/0.59 | 4.95/0.63, 6.96/0.74, 5.70/0.74 |
| 80 ms | 8.52/1.01, 8.93/1.04, 8.22/0.92 | 10.21/4.52, 7.52/0.98, 7.79/1.02 |
| 200 Mbit/s | 13.24/6.51, 11.89/4.97, 13.50/3.81 | 16.42/4.13, 15.78/4.74, 14.76/4.99 |
| 200 Mbit/s, 80 ms | 15.79/4.52, 14.53/4.84, 15.43/5.00 | 16.58/7.12, 16.61/5.72, 14.91/5.92 |
| Off, first cluster | 5.45/1.98, 2.12/0.21, 2.84/0.55 | 2.61/0.27, 4.11/0.45, 3.38/0.38 |
| 10% CPU | 2.54/0.20, 2.41/0.27, 3.32/0.54 | 5.81/0.43, 3.06/0.29, 2.81/0.35 |
| 100 Mbit/s | 2.45/0.20, 2.40/0.21, 2.50/0.49 | 2.74/0.60, 2.68/0.26, 2.67/0.29 |
| Off, second cluster | 4.24/0.27, 2.16/0.20, 2.78/0.38 | 2.71/0.26, 4.07/0.53, 3.40/0.31 |
| 5% loss | 2.72/0.26, 2.57/0.34, 2.96/0.31 | 3.36/0.55, 3.10/0.35, 2.97/0.25 |
| fsync +80 ms | 2.34/0.29, 2.23/0.30, 2.29/0.23 | 2.33/0.39, 2.29/0.37, 2.26/0.24 |

**With links of 200 Mbit/s and no delay, every new run is slower than every old one,** by 19% in the median, although the earlier runs of 50ab2be took up to 16.7 s. The cause was not found:
an attempt to trace it on two cores was bound by their CPU time. In the first new run, six members' requests failed while a server had 10% of its CPU time, and a second server reported `metadata_unavailable`.

`member_links.py` at 2 Mbit/s put 1.05-1.07 times the transfers' size on the link with both commits, and all 18 updates of the members with faults committed with each.

### False verdicts

A verdict needs a score of 8. In about 22,000 probes of other tests' clusters, of the three sites and of starved servers, the highest
was 2. At a load average of 170, the healthy servers' CPUs and disks reached 1. `tests/rpc/lag_traces.json` has some of the worst traces.

### Servers without CPU time

`--faults starve=16 --parameters 250000 --members 4` confines all servers and 16 busy loops to two CPUs. Before, no version appeared
in 230 s. Now three appeared, 85 to 130 s apart, against 1.7 s without the loops. With only the requests' and heartbeats' timeouts extended, and 20 loops,
the rounds still stopped: first on the coordinator's hang timeout, then on slow reads that moved the coordinator, and the time to claim a term.
With 64 loops, an early version stopped too, and that was not repeated.

### Fault campaigns

The seeded campaigns of roles and networks pass unchanged. At load averages of 60 to 130, a member waited at most 12.5 s, of 15 s allowed.
`proxied_coordinator`, which CI does not run, failed once with 15.6 s without a version, of which 5 s preceded the proxy's start. A probe was
then changed to follow a timeout without a pause. That and `proxied_etcd_leader` then passed, with waits of 12.9 and 14.2 s at a load average of 80.

## Not covered

- A resource that is less than three times as slow, a link over 150 Mbit/s, or a stop of half of the time or less.
- Between distant servers, a link must be slower than 32 round trips for 1 MiB, which is 3 Mbit/s at 80 ms.
- A CPU quota shows only under load, so such a server returns when idle, and is found again in the next burst.
- Slow reads from etcd are still compared with what load and distance explain, since a slow leader delays all servers alike.
- The peers that confirm a server's metadata are chosen by their own hedges, not by these verdicts.
