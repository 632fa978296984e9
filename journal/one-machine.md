# A round on one machine

## Problem

With five servers and 20 members on 8 cores there is no network limit, so a round of a 100 MB model
costs what its CPU time costs, the members' included. The target was ten times Flower's speed.
Whole rounds were timed on otherwise idle AMD EPYC VMs. Single operations were timed on a busy one,
as CPU time, where differences under 30% are ties.

## Roofline

Core-seconds for 20 members and five servers. The members' rows are measured operations in a quiet
minute; the servers' rows are extrapolated from the same operations.

| Work | Each | In all |
|---|---|---|
| Member: generate 0.03, subtract and quantize 0.07 | 0.10 | 2.0 |
| Member: read 0.014, decompress and apply 0.06, SHA-256 0.06, write 0.013 | 0.15 | 3.0 |
| TLS and loopback for 0.9 GB, both ends | | 1.5 |
| Decode twice, Gram matrices, weighted sum | | 1.7 |
| Server: apply the step, hash, write and erasure-code the model | 0.3 | 1.5 |
| Sum | | 9.7, or 1.2 s on 8 cores |

A round takes about three times that. `perf` shows no dominant cause: members 38%, etcd 15%, and the
servers' interpreter 16%, against 10% for their NumPy and BLAS. An idle server uses 0.19 cores for
heartbeats, probes, leases and position records, so five use one of the eight. Those intervals set
the time to detect failures, and were left alone. Among 20 others, a member's operations take twice
as long as they do alone.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| Keep unchanged bits with integer operations instead of a masked copy: applying a step | 0.19-0.22 s | 0.08-0.14 s | Yes |
| Stop discarding model-sized buffers when a compact one is allocated: filling one | 0.08-0.12 s | 0.02-0.04 s | Yes |
| Both: rounds 3 and 4 of three alternating runs, 36093fe against ab28e02 | 4.3-4.8 s | 3.5-3.9 s | |
| The same runs, first response to last download | 1.26-1.41 s | 0.85-0.99 s | |
| Reuse Zstandard contexts: decompressing a step | 0.025 s | 0.018 s | Yes |
| Let the benchmark's memory sampling, 6% of all samples, leave the 8 cores. With the previous row: round 3, 97081ce against 5550a3d | 3.2-3.9 s | 3.6-4.2 s | Yes, though a tie |
| Find tied tensors with XXH3 instead of SHA-256; load PyTorch modules through a reused buffer | | Not measured alone | Yes |
| Multiply by repeated scales instead of broadcasting them | 0.005 s | 0.007 s | No |
| A smaller ufunc buffer for that product | 0.005 s | 0.012-0.019 s | No |
| Quantize in the buffer of the magnitudes | 0.123 s | 0.120 s | No |
| Quantize runs of 32K or 128K values instead of 64K | 0.120 s | 0.105 s; 0.109 s | No |
| Huge pages for the reused buffers: all of a member's operations | 0.25 s | 0.25 s | No |

The masked copy was cheap for float32 steps, which have almost no zeros. A quantized step's zeros are
scattered, and it became half of the time to apply one. Stochastic rounding, which came between the
two series of runs, costs a member 0.03 s.

## Flower

`benchmarks/flower_round.py` runs Flower 1.47. Its rounds get faster at first (37, 32 and 23 s with
20 members; 126, 79 and 61 s with 50), so a first or second round would flatter layerfair, and the
comparison uses the third. Later rounds were not measured. Four fifths of its CPU time is in the kernel,
and it keeps under three cores busy.

## Result

The target is missed. Rounds 1, 2 and 3 of three alternating runs, in seconds:

| Members | System | First run | Second | Third |
|---|---|---|---|---|
| 20 | Flower | 35.4, 32.8, 23.8 | 26.1, 23.3, 21.5 | 26.6, 22.8, 20.5 |
| 20 | 44ed8d9, 5 servers, its own Gaussian updates | 10.2, 8.8, 7.4 | 6.7, 6.2, 6.2 | 7.7, 7.5, 7.1 |
| 20 | c79c4b3, 5 servers | 4.0, 3.6, 3.5 | 3.7, 4.0, 3.9 | 4.1, 3.5, 3.5 |
| 20 | c79c4b3, 1 server | 3.4, 3.0, 2.8 | 2.8, 2.4, 2.4 | 3.4, 2.9, 2.8 |
| 50 | Flower | 125.9, 78.9, 61.1 | 68.2, 59.1, 54.5 | 74.6, 59.5, 55.4 |
| 50 | 6380ff5, 5 servers | 11.6, 11.1, 8.2 | 8.0, 7.6, 8.0 | 9.4, 7.8, 9.5 |

With 20 members the ratio of the third rounds' medians rose from 3.0 to 6.1, and the servers' CPU
fell from 34-40 core-seconds to 15-17. The time from close to publication is unchanged, at 1.1-1.2 s.
A ratio of ten needs 2.1 s, or 17 core-seconds, of which the members alone use about 11.

## Small rounds

With 3 servers and 3 members, a round is about 25 sequential metadata requests and seven stages.
Reading the round state in one request instead of two, halving the coordinator's shortest wait, and
retaining 20 versions instead of 144 together raised 3.4 rounds a second to 3.9 (one pair of
simultaneous runs on a busy machine).

With 600 members and 50,000 parameters on 8 cores, the third round took 6.9, 6.9 and 5.4 s at
44ed8d9 and 9.4, 8.6 and 10.3 s at 99ff3f0, alternating. That is a loss, mostly in the downloads:
0.8-1.1 s became 2.3-3.1 s. Applying the step's 55 small records is about 40% of a member's download
time, and all 600 members share the cores. The servers' CPU rose from 30-37 core-seconds to 42-49,
probably because every read is now a Raft entry. Steps stay, since they halve the bytes and a member on
its own machine spends only milliseconds on them.

`FairAggregator` with 100 updates of 100 MB is a tie: 4.4-4.7 s against 4.5-5.0 s.

## 0.4.0 (cd14299) against 0.5.0 (3293254)

Three alternating runs on 8 cores of an otherwise idle VM, with the commands of [Performance](../docs/performance.md#one-machine). All 18 models of layerfair,
and Flower's last model of each run, matched their float64 references. Rounds 1, 2 and 3:

| System | First run | Second | Third |
|---|---|---|---|
| Flower 1.42 (s) | 36.2, 35.8, 25.9 | 26.4, 22.1, 20.8 | 26.6, 23.1, 20.4 |
| cd14299 (s) | 6.53, 3.20, 3.18 | 4.19, 3.41, 3.43 | 4.10, 3.32, 3.33 |
| 3293254 (s) | 3.63, 3.09, 3.33 | 3.20, 2.98, 3.23 | 4.21, 3.51, 3.11 |
| cd14299, servers' core-s | 28.5, 15.1, 15.5 | 18.4, 16.2, 16.0 | 18.2, 15.5, 14.8 |
| 3293254, servers' core-s | 15.4, 13.6, 15.0 | 13.4, 12.8, 14.3 | 17.9, 15.4, 13.4 |

The third rounds are a tie: 6.4 times Flower's speed against 6.2, where the target was 15. That target needs 1.4 s, which is near the roofline.
Both releases are slower than 0.3.0 was on the same kind of machine: 2.66-2.90 s, with 10-12 core-s, or 8.5 times Flower's speed. That release was not run again.

The secondary figures were repeated for 3293254 only. Several are worse than those of 0.3.0, which are from another day and did not alternate with them.

| Measurement | 0.3.0 | 3293254, three runs |
|---|---|---|
| Third round of 600 members and 50,000 parameters (s) | 5.8-7.5 | 8.49, 8.00, 8.40 |
| CPU of an upload, second and third burst (ms) | 150-250 | 253, 235; 213, 197; 235, 224 |
| Cores of an idle server, alone | 0.012-0.015 | 0.030, 0.031, 0.029 |
| Among 3 | 0.027-0.038 | 0.053, 0.048, 0.049 |
| Among 9 | 0.042-0.058 | 0.058, 0.062, 0.061 |
| Among 3, with waiting members | 0.038-0.049 | 0.055, 0.061, 0.061 |
| Close to download with 4 members, without candidates (s) | 0.86-0.93 | 1.01, 0.99, 1.01 |
| With candidates (s) | 0.86-0.95 | 0.95, 0.99, 0.98 |
| Start of a restored server with 1,000 rounds (s) | | 30.6, 26.3, 30.7 |

The phases `probing` and `polling` of `idle.py` did not finish within these runs' timeout.

## 0.5.0 (e91ea723) against 0.6.0 (ca7f0ff0)

Three alternating runs on a VM with 32 cores and etcd 3.5.16, with the commands of [Performance](../docs/performance.md#one-machine). The rounds of 20 members ran alone on 8 cores.
The rest then ran at once on disjoint cores: Flower and `uploads.py` on 8, the metadata rounds on 6 and 12 (`cpu_count = 2`), `idle.py` on 1 to 3, and `adapters.py` on 4.
All 54 models of `round.py` below, and Flower's last model of each run, matched their float64 references. The VM waited for its host for 23 s in the first run of 0.5.0,
19 s in the third of 0.6.0, and 1 s in the others. Semicolons separate runs, and a dash marks a script that reached a run's timeout of 195 s first.

| Measurement | e91ea723 | ca7f0ff0 |
|---|---|---|
| 20 members, rounds 1 to 3 (s) | 5.10, 3.62, 3.23; 3.09, 2.48, 2.54; 3.06, 2.63, 2.97 | 3.00, 2.70, 2.52; 3.51, 2.67, 2.64; 3.12, 2.73, 3.05 |
| Servers' core-s | 24.5, 17.3, 14.2; 12.8, 10.4, 10.9; 12.9, 11.1, 12.5 | 12.7, 11.8, 10.9; 15.4, 11.4, 11.3; 13.2, 11.9, 13.3 |
| Memory of a server in round 3 (GB) | 0.71; 0.63; 0.65 | 0.68; 0.60; 0.60 |
| Flower 1.42 in the same run (s) | 58.4, 36.5, 23.4; 27.5, 23.4, 21.9; 28.5, 23.2, 21.1 | 28.3, 23.4, 22.8; 28.5, 23.9, 21.5; 28.9, 23.1, 21.6 |
| Metadata, 5 servers, uploads over 10, 10 and 60 s: core-s | 30.3, 26.6, 69.7; 26.5, 23.1, 66.0; 28.7, 25.6, 68.7 | 26.0, 24.5, 69.6; 27.9, 24.4, 67.7; 29.2, 24.6, 69.3 |
| Requests to etcd per update | 5.9, 5.2, 22.1; 6.0, 5.2, 22.7; 5.9, 5.2, 22.6 | 6.0, 5.3, 22.8; 5.9, 5.2, 22.7; 6.0, 5.3, 22.5 |
| Raft entries | 376, 322, 1,557; 378, 328, 1,584; 373, 330, 1,565 | 360, 319, 1,528; 356, 320, 1,535; 364, 324, 1,518 |
| Acknowledgement p99 (s) | 0.33, 0.35, 0.25; 0.33, 0.24, 0.36; 0.29, 0.22, 0.18 | 0.29, 0.22, 0.20; 0.32, 0.25, 0.20; 0.34, 0.22, 0.41 |
| Metadata, 15 servers: core-s | 101, 77, 237; 89, 70, 224; 82, 68, 224 | 79, 61, 236; 78, 61, 221; 80, 62, 251 |
| Requests to etcd per update | 17.9, 14.6, 60.9; 17.2, 14.7, 62.6; 17.0, 14.5, 61.6 | 16.6, 14.5, 62.2; 16.4, 13.9, 62.6; 16.7, 14.5, 62.3 |
| Raft entries | 434, 351, 1,643; 401, 346, 1,634; 403, 351, 1,644 | 368, 344, 1,598; 365, 329, 1,587; 374, 342, 1,588 |
| Acknowledgement p99 (s) | 1.66, 0.45, 0.37; 1.56, 0.65, 0.86; 1.29, 0.46, 0.39 | 1.27, 0.38, 0.39; 1.04, 0.43, 0.38; 1.13, 0.42, 0.65 |
| CPU of an upload, bursts 1 to 3 (ms) | -; 249, 190, 194; 268, 246, 217 | 266, 215, 193; 227, 200, 193; 291, 261, 246 |
| Cores of an idle server, alone | 0.027; 0.024; 0.025 | 0.028; 0.023; 0.021 |
| Among 3 | 0.047; 0.044; 0.043 | 0.048; 0.044; 0.046 |
| Among 9 | -; 0.067; 0.070 | 0.075; 0.075; 0.084 |
| Among 3, with waiting members | 0.070; 0.058; 0.063 | 0.064; 0.064; 0.084 |
| Adapters' round, 40 kB (s) | 0.09-0.21; 0.08-0.13; 0.09-0.19 | 0.08-0.18; 0.09-0.15; 0.09-0.17 |
| 100 MB (s) | 0.65-0.90 (three of six cases); 0.57-1.01; 0.63-0.95 | 0.57-0.80; 0.60-0.93; 0.62-0.87 |
| Loading a model, 40 kB (s) | 0.02-0.04 in each | 0.02-0.04 in each |
| 100 MB (s) | -; 0.14-0.33; 0.12-0.33 | 0.12-0.33; 0.13-0.35; 0.14-0.36 |

The third rounds of 20 members are a tie, since their ranges overlap: 8.2 times Flower's speed against 7.4. 0.5.0 had 6.4 on another day, in the previous section, so the
rise from that figure shows no gain. An idle server among nine uses more CPU in every run than with 0.5.0, by about a tenth; the cause was not investigated.
With 15 servers, a burst of uploads costs about a tenth less CPU.

The round of 600 members did not finish before the timeout in any run. `release_cost.py` gave one figure, 0.93 s for 0.5.0 without candidates. `commands.py` and
`shard_verification.py` were not run.

## Four more scripts, at 7488cfd4

Those four then ran at once, on 8 disjoint cores each, three times. The nine models of `round.py` matched float64. They did not alternate with 0.5.0, whose figures are from another day, so the differences show no gain or loss.

| Measurement | Three runs |
|---|---|
| 600 members and 50,000 parameters, rounds 1 to 3 (s) | 11.74, 7.41, 7.83; 10.76, 6.43, 7.27; 10.34, 6.68, 7.07 |
| Close to download with 4 members, without candidates; with them (s) | 1.01, 0.95, 0.98; 0.92, 0.92, 0.89 |
| `status`; `backup create`; `member add --csv` (s) | 0.45, 0.42, 0.42; 1.93, 1.77, 2.02; 6.55, 6.17, 6.34 |
| Start of a restored server with 1,000 rounds (s) | 31.6, 32.2, 27.6 |
| Verification of 1.0 GB of shards; `dd` (s) | 1.3, 1.0, 1.0; 0.3 in each |
