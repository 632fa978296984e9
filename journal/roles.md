# Which servers hold which role

## Problem

Rounds stopped although a majority was fully connected. Eight mechanisms avoided a server: down, slow,
blocked port, failing, too slow to lead, disk full, exclusions and an attempt's watcher. Each blamed a
server, none knew about links, and a coordinator that reached etcd kept its lease whatever else failed.

The longest wait of a training member for a version or a receipt, with five servers and a 1 MB model:

| Fault | 328eec1, held for 30 s | First version of this design |
|---|---|---|
| The coordinator cannot connect to any `peer_port` | Until healed | 4.3 s |
| A follower cannot | Until healed | 4.1 s |
| The coordinator reaches a majority, but is in no connected one | Until healed | 5.9 s |
| The coordinator's link has 1 Mbit/s | 15.7 s | 5.9 s |
| The etcd leader's link has 1 Mbit/s | Until healed | 24.3 s; 6.4 s after the fixes below |

Each figure is one run on a shared 32-core VM. Ten clients of 328eec1 and 44ed8d9, without other load,
waited at most 5.7 s in these five faults.

## Design

Reports name links, and `assign_roles` looks for the largest majority without a faulty link. Removing one
end of each is a minimum vertex cover, of at most f servers, so the search has 2^(f + 1) leaves. It takes
0.1 ms for 15 healthy servers, and took at most 11 ms in 300 random graphs. It also replaces the counting
of blame: a failed fetch is a faulty link, and the end that several have in common is removed.

| Option | Outcome |
|---|---|
| Agree on one majority in etcd | Not built. It cannot move etcd's own leader, and costs Raft entries. |
| Relay every report to every server | Not needed. A server hears every member of its own majorities, and one member of every other. So each reports only the rank of its best majority. |
| Eligibility as a fixed condition | Not built. An etcd election, or links that are all slow, would then depose everyone. Ranks are compared instead. |
| Keep the lease in etcd | Dropped: 2.5 writes a second, and as many reads on each server. |
| Take over when the holder's heartbeats stop | Two servers that do not reach each other would depose each other for ever. A report therefore also names the term that its sender observes, as in Raft's pre-vote. Without that field the simulation fails. |

Only etcd's leader can transfer its role. One that receives no reports tries the other servers in turn.
The simulation first passed without any transfer, because some member of the majority always reaches the
leader. It now also requires a whole connected majority to serve members.

## What the campaigns found

Two exploratory campaigns held about 180 topologies for 20 s each.

| Longest wait | Cause | Change |
|---|---|---|
| 24.3 s | etcd abandons a transfer after 1 s, which a saturated link always exceeds. | The leader pauses its etcd: 7.8 to 11.1 s. |
| 16.0 s | The paused leader's socket buffers went on sending for 9 s at 256 kbit/s, so no follower timed out. | Its peer connections are reset. The next election took 2.2 s. |
| 12.3 s | While etcd stalled, no request was slow, so the successor's slow link was found only afterwards. | A slow read has every link probed. |
| 15.7 s | Tasks of an aborted attempt kept the compute workers waiting on a slow link for 5 s. | A request fails, and is reset, once its link is avoided. |
| 19.9 s | Only `etcd_peer_port` was throttled, between the coordinator and the leader. | Read latency is a defect: 6.0 and 7.4 s. |
| 12.6 s | Links of 5 Mbit/s passed a 2 Mbit/s probe whenever they were avoided. | The limit is 4 Mbit/s: 6.0 and 8.7 s. Some rate is always near the limit, so the campaign gained 10 Mbit/s. |

Without permission to duplicate a child's sockets, as in some containers, the pause lacks the reset.

The final campaign ran cd23158 with the new seeds 301 to 319; [history-checker.md](history-checker.md#network-topologies) has its table. One of 223
waits exceeded 15 s. By mistake, a benchmark with nine servers and 400 members was still running on that
4-core VM. The roles moved 4.8 s after the last version, and the next round took 10 s, with every stage slow.
On 42deb9c, that seed and seeds 320 and 321 (36 topologies) waited at most 9.7 s, and the five faults of the
first table, twice each, 4.8 to 8.9 s. Eight topologies of seven servers waited at most 8.1 s.

## Busy is not slow

The wrong guess was that a process which answers heartbeats also reads a probe in 1.5 s. With nine servers
and 400 members on four cores and no fault, 188 probes failed, servers refused their members 44 times, and
roles moved three times. The kernel acknowledges packets however busy its process is, so a probe now counts
only if it had unacknowledged packets for half of its time. A slow read counts only if it takes 20 times as
long as a local status request. In three more such runs, no probe failed and no role moved. The two changes
were not measured apart.

A throttling TCP proxy also acknowledges packets at once, so it looked like a busy process. The guess that
the hedge times would cover it was wrong. While a server probes links, it now also probes itself, and reports
whether that took under 0.5 s. Two consecutive timeouts between two such servers make their link slow.

| Behind a 1 Mbit/s proxy for 30 s, of five servers | Longest wait before | After |
|---|---|---|
| The coordinator | 19.4 s | 6.9 s |
| etcd's leader | 35.3 s | 11.3 s; 14.6 s with another seed |
| A follower | 17.6 s | 9.7 s |

These are single runs on four shared cores (`--kinds proxied_coordinator proxied_etcd_leader proxied_follower`).
With seven servers and 3M values on two cores, one probe failed in three minutes, and every round used all
servers. The run with 400 members was not repeated. Overloaded servers still cannot recognize such a proxy.

A probe also fails on a link that is cut. After six of six partitions, the returning server therefore reported
slow links for another 0.2 to 0.9 s. A probe without heartbeats now counts only while its peer is down: none of six.

## Waits on an overloaded machine

The campaign `cut_roles` failed once on an overloaded machine. A wait is the detection of the cut, about 4 s, plus the
interrupted round and its repetition, so it grows with the length of a round. All runs shared a 32-core VM with other tests.

| Cores | Load average | Runs | Failed | Longest wait of a member |
|---|---|---|---|---|
| Any | 50 to 85 | 4 | 1 | 8.2 s |
| 4 | 10 to 50 | 3 | 0 | 13.1 s |
| 3 | 30 to 50 | 2 | 1 | 13.8 s |
| 2 | 50 to 85 | 2 | 2 | 23.6 s |

On three cores, rounds took 5.5 s without any fault. The failure on any cores was a stall of 15.1 s after the failover, with rounds of
4 to 5 s: the workload's candidates had lost repeatedly, so one round restored the release, and the next rejected all its updates for their
discarded bases. Neither counts as progress. The wrong guess was a regression. Side by side on eight cores, 0.4.0 and 0.5.0 each used
3.2 to 3.3 cores, made 32 and 31 rounds, and had waits of at most 9.6 and 10.9 s (one run each). Nothing was changed.

## A coordinator that hangs

Heartbeats renew the lease, so a coordinator whose round loop awaited something for ever kept its term. A step
that lasts 8 s without a pending request to any server is now cancelled, and the coordinator gives way. A fixed
deadline for a step would not do, since a publication can take minutes. The timeout doubles each time, so a
step that is merely slow finishes. On a single server, a stage that hangs has only its timeout of one hour.

## Cost

Seconds from killing an idle coordinator to the next term, six kills each on five servers:

| | 328eec1 | Now |
|---|---|---|
| Another server leads etcd | 0.06 to 0.20 | 0.04 to 0.08 |
| It leads etcd too | 1.05 to 1.64 | 1.05 to 1.60 |

Heartbeats as a request and a reply on a WebSocket took about a quarter of an idle control process's
samples with nine servers, mostly for a task per message. They are now pushed, and are empty while the
report is unchanged.

## Not covered

A coordinator that hangs in one coroutine, while its process and links work, looks like a long round. A
deadline for attempts would discard rounds that take minutes, so only its requests' timeouts bound that.

## Requirements and thresholds

| Role | Needs | Prefers |
|---|---|---|
| Participants of a round | A majority with the coordinator, in which all reach each other's `control_port` and `peer_port`. The largest is used. | Working disks and workers, fast links, no failed stage, and free space once an attempt has failed |
| Coordinator | Such a majority | The same, and fast contact with etcd's leader and a fast disk |
| etcd's leader | Such a majority, linked to it on `etcd_peer_port` | Fast links and a fast disk |
| Storing an upload | A majority that the receiving server reaches | Fast links, working disks and workers, no timeout |
| Serving members (`/readyz`) | Such a majority, and contact with etcd | Fast links to those |

A holder gives way after 1 s of being ineligible. An attempt restarts after 1 s with an ineligible
participant, and that time doubles with each restart. The coordinator's lease lasts while a server, or
one that it hears from, receives the coordinator's heartbeats.

| Defect | Is found when |
|---|---|
| Blocked port | A TCP connection to `peer_port` or `etcd_peer_port`, tried every 2 s, fails or takes 2 s. |
| Slow CPU, disk or link | Its probes take three times as long as a majority's. See [slow-servers.md](slow-servers.md), which replaced the limits of 4 Mbit/s and 0.1 s. |
| Slow etcd | A read has taken 0.5 s, none has taken under 0.25 s for 2 s, and neither load nor distance explains it. If a majority has this for 2 s more, the leader gives way. |
| Timeout | A server finishes after the majority by 3 s (a read or write), 6 s (a fetch of results) or 10 s (a stage), and by four times the majority's time. |
| Failed stage | An attempt times out, or is a round's second to fail. After 4 s of failures, the coordinator gives way. |

Stalled links, timeouts and failed stages are retried after 4 s, which doubles up to 64 s while they recur.
A coordinator finishes a running attempt despite slow etcd. A leader that cannot transfer
its role pauses its etcd for 3.5 s, so that the others hold an election.

A server is `disk_failing` if a synced probe write failed or took 10 s; or two of three took over 0.5 s and three
times the other servers' probes, or one is taking ten times that. That ends below 30 ms or that multiple.
