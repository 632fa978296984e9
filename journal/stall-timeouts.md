# The timeouts that add up to a stall

One of 1,180 faults stalled for 16.8 s, against a limit of 15 s. "Before" is from those faults, on
idle 8-core VMs. "After" is from 157 faults on 3, 5 and 9 servers, pinned to 4 to 8 cores of a shared
32-core VM at a load average of 30 to 120. So "after" has worse machines but fewer samples. The waits are
read from the code and the logs.

| Kind | Waits in sequence | Before: median, worst | After: worst |
|---|---|---|---|
| `paused_fork_server` | 1.5 s without a worker; at most two failed attempts | 1.8, 16.8 s | 7.6 s |
| `killed_fork_server` | The same | 2.1, 10.4 s | 5.5 s |
| `degraded_then_destroyed` | No majority while servers start (3 s) and wait for absent peers (2 s); an election | 6.1, 12.8 s | 12.2 s |
| `blocked_peer_port` | A write's hedge of 3 s; a probe of 1.2 s | 7.9, 9.9 s | 7.7 s |
| `slow_disk` | Probes of 2 to 5 s; an attempt of 3 s, or a lease of 1 s | 3.3, 9.6 s | 10.0 s |
| `paused_etcd` | The lease of 5 s, on the coordinator | 5.8, 8.8 s | 5.8 s |
| `full_disk` | One failed attempt; the lease of 5 s if the coordinator's etcd exits | 2.7, 8.7 s | 6.9 s |
| `paused_http_worker` | 1.5 s blocked, within an attempt of 3 s; a listing's hedge of 3 s | 6.0, 8.6 s | 10.0 s |
| `paused_compute_worker` | 1.5 s blocked, within an attempt of 3 s | 6.0, 7.8 s | 5.6 s |
| Pauses and partitions | The heartbeat timeout of 2 s | 2.9, 5.4 s | 5.6 s |

Each ends with a round on fewer servers, which took 1 to 5 s. `degraded_then_destroyed` is unchanged:
6.7 s of its 12.2 s had no majority.

## The 16.8 s

Ten such faults on nine servers reproduced 13.0 s. Four servers had no HTTP worker while their fork
servers were replaced. They reported that, but were still given work. Each failed attempt excluded one
server, and two of those were healthy ones that had reported a failed fetch twice. The round took eight
attempts. Servers with stalled workers are now omitted, and a failed fetch names all of its sources.

| Option | Outcome |
|---|---|
| Shorten the stage's hedge of 10 s, or the watchdog's 5 s | Not built. No traced stall waited for that hedge, and both limits protect busy servers. |
| Omit a server whenever it lists a worker's problem | Not built. A killed worker returns within a second, and a large round takes three times as long without one of three servers. |

## Faults that outlast an exclusion

A server with a blocked peer port was readmitted after 4 s, and cost its timeouts again: 16.4 s under
load. A heartbeat to that port would fail on busy workers, so the probe is a TCP connection, which the
kernel answers. It runs only while the server is marked slow. Four faults then took at most 8.5 s.

A coordinator whose disk froze for 0.3 s at a time stayed below the limit of 0.5 s. Its stages took
1.4 s, but a version took 13.5 s, presumably in the round's many sequential transactions. Such a server
now yields leadership. A failing disk now also recovers only below 0.1 s, since avoiding it makes it
faster. The worst stall with nine servers fell from 12.7 s in four faults to 10.0 s in eight; the two
changes were not measured apart. Four disks limited to 20 operations a second (25.7 s) were not rerun.

As a check for false alarms, three servers and their members shared two cores for two rounds of a 1 GB
model, with stages of up to 40 s. No server reported a problem, was excluded or restarted a worker.

## Replacing a killed coordinator

A closed port shows that the process has exited, so a successor no longer waits for the lease. In 12
kills each on five idle servers, the median time to the next term fell from 1.05 s to 0.17 s. Killing
etcd's leader too adds its election: 1.9 s in the one such case, before the change. So the lease was
about 1 s of the 8.2 to 9.6 s that a large round takes after such a kill, and not most of it.

Ending the lease on a heartbeat timeout too was not built: a congested link would discard long attempts,
and two servers that cannot reach each other would depose each other for ever.

## A hung control process

| Option | Outcome |
|---|---|
| systemd's watchdog | Not built: containers and `local-cluster` have none. |
| A worker kills it | Not built: without a service manager, a pause would become an outage. |
| A parent that only watches it | Chosen. It forks before NumPy is imported, at 35 MB. |

## Tests that failed once under load

| Test | Cause |
|---|---|
| The deposed etcd leader | No stale read: etcd elected no leader. The test's proxy scanned all of the machine's sockets for each connection, so etcd timed out and reconnected faster than it was served. With 19,800 open sockets it fails that way; with batched scans it passes in 21 s. |
| Crashes while archiving | The first fault's 120 s had to cover 38 rounds. It fails that way on half a core, and passes there since it waits for the first 32 rounds one by one. |
| The dashboard during disk faults | Unknown: one server was not healthy for 60 s after a fault. 14 runs, three of them sharing one core, and 39 cycles of full disks and killed etcds did not reproduce it. |
