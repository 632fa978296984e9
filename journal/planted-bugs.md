# Injecting crashes and bugs without hooks in the product

## Problem

A random kill rarely lands between two particular steps, and a checker that has never failed proves
nothing. Both need control inside real server processes.

## Options

| Option | Outcome |
|---|---|
| Fault points in the product, enabled by a variable | Not built: it ships a way to crash a server. |
| Patched copies of the source | Not built: each patch breaks with any edit nearby. |
| A `sitecustomize` module on the servers' `PYTHONPATH` | Chosen. It reaches every forked worker, and a missing name stops the server. |

Transactions are named by the keys that they write, and compute stages by their routes. The first
version wrapped the compute service's methods, and broke within minutes when that class was split.
A crash is a SIGKILL of the process group, after which the test truncates or deletes every shard
whose data or directory entry was not synced.

## Results

`tests/crashes` crashes at 38 points on 3 servers and again on 1, and at 7 more points of repair and
intent collection on 3. None broke a promise or left a stray shard.

| Planted bug | Fault that exposes it | Check that fails |
|---|---|---|
| Acknowledging before fsync | Power loss of all servers | `P3.data_lost` |
| A round's updates applied again | Lost reply to a publication | `P1.applied_twice` |
| A step quantized without a margin, and reported as before rounding | None | `fairness.conflict` |
| Only the last of several steps is sent | None | `P2.content` |
| A step applied twice, with correct receipts | Lost publication request | `replay.weights` |
| An unfenced publication | The coordinator pauses just before it | `P4.fork` |
| A stale read | One server loses the metadata majority | `P2.stale_read` |
| A report with another version's accuracies | None | `P5.accuracy` |
| Too little parity | One server is down; it returns as another is destroyed | `run.incomplete` |

Each scenario passes without its bug. Two planted bugs first reacted to an exception in the
coordinator, and silently stopped firing when commits gained a retry of their own. They now react to
the failed commit itself.

## What the other tests found

Fuzzing ran 4,000 examples for each of 7 parsers with no status 500 and no hang, after one fix:
aiohttp does not tell a handler about broken chunk framing, so such a request waited for its 120 s
timeout. Bodies now need `Content-Length`.

Request limits do not stop a member from starving others with expensive requests. With 600 members,
one member that cycled through reports on 8 connections slowed another's 40 MB upload from
0.15-0.21 s to 2.4-2.8 s. Building one report at a time, with a pause as long as the build, gives
0.45-0.55 s. Charging the time to the member's rate limit was rejected without a trial, since it
would refuse an honest export of all reports.
