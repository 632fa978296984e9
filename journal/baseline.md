# The baseline

The tag `baseline` is commit dacf751, the first with every part of the main job: the server, the
client, the commands, the demo and the round benchmark. Later versions are measured against it.

## One machine

`benchmarks/round.py local --servers 5 --members 50 --rounds 3`, 25M parameters in 40 uneven layers,
on an otherwise idle 8-core AMD EPYC virtual machine. These runs used commit 3c31a0e, whose storage,
compute and ingest code is the same. Every version matched the float64 reference.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Whole round (s) | 27.1 | 24.9 | 19.7 |
| First byte to last acknowledgement (s) | 18.8 | 18.9 | 14.2 |
| Last byte to acknowledgement, p99 (s) | 4.0 | 2.7 | 2.8 |
| Close to the first response with the version (s) | 2.3 | 1.9 | 1.8 |
| CPU of all servers (core-s) | 137 | 135 | 105 |
| Peak memory of a server (GB) | 0.50 | 0.57 | 0.59 |

A run just before it took 29.8 and 28.5 s a round.

## The reference load

600 members, 400 live, on 9 such machines with members on 6 more. The same commit; not verified.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| First byte to last acknowledgement (s) | 67.2 | 53.4 | 55.6 |
| Last byte to acknowledgement, p99 (s) | 14.7 | 18.0 | 20.3 |
| Close to the first response with the version (s) | 6.9 | 14.1 | 16.0 |
| All downloads (s) | 22.5 | 21.4 | 22.2 |
| Peak memory of a server (GB) | 2.1 | 2.7 | 3.0 |

## Before the tag

The first placement rule added one to the share of the last servers whenever
`rank >= survivors - remainder`, which also holds when the remainder is 0. A healthy write on 5
servers stored 7 shards instead of 5, and repair deleted the extra ones a second later, so every
test of correctness passed. Only a test that asserted the healthy layout showed it. Servers used
146-166 core-s a round with the bug and 103-150 without, on a loaded machine.
