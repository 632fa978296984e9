# When the client abandons a server

## Problem

Uploads must be acknowledged again within 5 s of a minority failing. A paused or partitioned server
sends no reset, so the client sees only silence. A busy server, which stops reading newer uploads,
and a 2 Mbit/s link that is draining its socket buffer look the same. Abandoning those restarts the
upload from its first byte elsewhere.

## Options

All overload runs: 100 members upload 32 MB at once to 5 servers, with every process on 2 cores of a
shared AMD EPYC VM. No server fails, so every abandoned request is an error.

| Rule | Result |
|---|---|
| A fixed socket timeout | Not built. Uploads in those runs took up to 64 s, so no value also meets 5 s. |
| Abandon when `/readyz` fails on a second connection | Not built. A congested uplink or an election fails the probe on every server. |
| Abandon when the probe is silent for 1.8 s (or 4x another server's latency) while another server passes | 6, 4, 48 and 5 requests abandoned in four runs. |
| The same, unless that other server's heartbeats still reach this one | 0 and 0 in two runs. Chosen. |

The wrong guess was that overload slows all servers about equally, so that a latency ratio would
absorb it. It does not: the fastest of four other servers is a poor reference for the slowest one,
and every restart adds load. The peers' heartbeats are independent evidence, and time out in 2 s,
before the client decides at 2.6 s, so the check costs a real failure nothing:

| Fault, then a 1 MB upload | Without the peer's evidence | With it |
|---|---|---|
| Kill 2 of 5 | 0.12-1.38 s (4 runs) | 1.26-1.74 s (3 runs) |
| Pause 2 of 5 | 2.93-3.01 s (4 runs) | 2.91-2.99 s (3 runs) |
| Kill 4 of 9 | | 0.38-1.49 s (3 runs) |
| Pause 4 of 9 | | 3.26-3.36 s (3 runs) |

A kill resets the connection, so neither rule is involved; the slower kills are presumably those that
needed an etcd election. The cost of the chosen rule: a path that drops only one member's packets to
one server, after connecting, is abandoned after 20 s instead of 3 s.

In four of the six overload runs, 1 to 10 requests also got a 503 because etcd was starved. A
transfer older than 30 s therefore retries its own server first, which holds its bytes.

## Choosing the next server

Trying servers in turn costs one timeout per failed server, which is 4 timeouts at 4 of 9. After a
failure the client probes all servers at once and takes the first in its own order that answers,
waiting 0.2 s for better-ranked ones. A failed server keeps its rank and is probed in the background,
so members return to it after it recovers.

The first server was random at first. By the binomial distribution, the busiest of 9 servers then
gets about 23% more than the mean of 400 members. It is now the kit's member index modulo the server
count; the remaining order stays random, so a failed server's members spread over all the others.

## Not urllib3

A blocking request cannot report a stall without failing, nor read a refusal while it is sending.
The client uses `http.client` over a non-blocking TLS socket. It gives up proxies that are
themselves reached over TLS (`HTTPS_PROXY=https://...`), which it refuses with a message.
