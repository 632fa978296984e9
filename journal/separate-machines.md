# Rounds on separate machines

## Questions

On one machine, all servers share the same cores, disk and loopback interface. It therefore cannot show what added servers gain, or
run the reference load over long links. These questions compare 0.5.0 with 0.4.0 (cd14299):

1. On 5 and on 15 servers of 4 cores, does the reference round need 3 and 5 times less CPU? Is its close to download 2.5 times
   faster, and twice as fast on 15 servers as on 5? What does it cost with uploads spread over ten minutes?
2. On 3 servers of 2 cores, is close to download 3 times faster?
3. In three sites 40-80 ms apart, also with 200 Mbit/s links, do five servers stay `healthy` with one coordinator? If the coordinator's
   site is lost at the close, does close to download take at most 40% of the time of 0.4.0?
4. Are the models of [the target load](target-load.md) correct? Its earlier runs were not compared with float64.

## Method

0.5.0 is 3293254b; later commits were not measured. Each release ran its own `benchmarks/round.py`, with the steps that `--help` gives for separate machines, and a new deployment for each run:

```sh
python benchmarks/round.py members --members 600 --live 400 --rounds 3 --downloads headers --observer \
    --processes 12 --transfers 4 --kits members --admin-kit admin --shard 0/2 --output members-0.jsonl
```

- Members ran on two machines of 8 cores, or with `--processes 24` on one for the three small servers. They had no added delay or cap.
- The runs on three servers, with 200 Mbit/s links and with spread uploads had two rounds. An administrator read the status about once a second.
- `verify` accepted every version of every run. The largest error of the reference load was 0.60 of the tolerance.
- The machines were AMD EPYC VMs on shared hosts, with etcd 3.4.23. One core multiplied float64 matrices at 23-51 GFLOPS. In an all-to-all test, a machine
  received 0.1-0.4 GB/s through a tunnel that uses its cores; the CPU figures omit the tunnel. Disks wrote 0.5-1.9 GB/s.
- **The hosts were busy.** They took 4-27% of the servers' time in a run (steal), and up to 57% of one server's. That varied within minutes, so alternation
  removes only part of it. The groups of servers ran at the same time on different machines, and may have shared hosts.

Figures are the median (range) of the rounds with full history. [Every round](separate-machines-runs.md) is listed.

## Results: every speed target is missed

| Measurement | 0.4.0 | 0.5.0 | Gain | Target | Roofline |
|---|---|---|---|---|---|
| CPU, 5 servers (core-s) | 256 (221-271) | 202 (186-205) | 1.3x | 3x | 21 |
| The same, uploads over ten minutes (one round) | 978 | 731 | 1.3x | 3x | 21 |
| CPU, 15 servers (core-s) | 612 (532-643) | 421 (368-632) | 1.5x | 5x | 21 |
| Close to first response, 5 servers (s) | 5.6 (5.3-5.9) | 4.0 (3.2-4.3) | 1.4x | 2.5x | 0.8 |
| Close to whole download, 5 servers (s) | 7.0 (6.7-8.2) | 5.8 (5.6-6.1) | 1.2x | 2.5x | 1.1 |
| Close to first response, 15 servers (s) | 4.4 (4.1-5.4) | 4.7 (3.9-5.4) | **0.95x** | 2.5x | 0.3 |
| Close to whole download, 15 servers (s) | 6.2 (6.0-7.5) | 8.4 (6.8-9.4) | **0.74x** | 2.5x | 0.6 |
| Close to first response, 3 servers of 2 cores (s) | 15.3 (14.1-18.5) | 10.3 (10.3-14.2) | 1.5x | 3x | 2.5 |
| Close to whole download, 3 servers of 2 cores (s) | 18.0 (15.5-20.7) | 13.4 (11.9-19.0) | 1.3x | 3x | 2.8 |
| Close to first response, a site lost (s) | 39.8 (36.0-42.1) | 34.5 (34.0-44.4) | 1.2x | 2.5x | 4.6 |
| Close to whole download, a site lost (s) | 41.9 (37.6-44.2) | 38.1 (36.1-47.6) | 1.1x | 2.5x | 4.9 |

The rooflines are computed. That of [the CPU](round-benchmark.md#the-cpu-roofline) is for nine servers, without metadata and supervision. Those of the times
are 3.2 [passes](work-after-the-close.md#roofline) of 4.7 core-s on all cores, and 0.3 GB/s a machine for a download of 100 MB and for a lost site's 3.2 GB.

- **Added servers do not pay.** Fifteen servers answer after 4.7 s and five after 4.0 s, where the target is half the time. The passes fall only from 1.4-1.8 s to 1.1-1.6 s with
  three times the cores, and reading the metadata and building the model grow. In one run of 0.5.0 on 15 servers, one was `slow_cpu` throughout, with 49% steal.
  That run has the two highest CPU figures. The other two took 368-429 core-s.
- **The gain after the close is the Gram stage's.** The passes take about as long as at 0.4.0.
- **A whole download is slower on 15 servers.** It ends 2.5-5.0 s after the first response, against 1.5-2.3 s at 0.4.0, in all nine rounds of each. On five servers it takes 1.5-4.3 s against 1.0-2.7 s.
  The cause was not found. In the slowest case, the servers used under one core each, and neither they nor the client logged a retry. An untested suspect is that the client now
  writes a download to its disk once it has taken a second, so that it can resume.
- **Spreading the uploads costs 3.6 times the CPU of a burst,** and 3.8 times at 0.4.0. That is a quarter of a core for each server.
- Wrong guess: uploads to three servers of 2 cores were expected to take ten minutes, as at 0.3.0. With 96 at a time they took 55-87 s.

## Three sites

The sites have 2, 2 and 1 servers of 4 cores, and round trips of 40 ms between the large ones, and of 60 and 80 ms to the small one. The samples are status responses, from
just before the first upload to the first kill or the end.

| Release | Run | Samples with a server that is not `healthy` | Problems | Coordinator changes | Steal of the worst server |
|---|---|---|---|---|---|
| 0.4.0 | 1 | 13 of 66 | `slow_network` | 2 | 13% |
| 0.5.0 | 1 | 0 of 55 | None | 0 | 15% |
| 0.4.0 | 2 | 19 of 71 | `slow_network` | 0 | 14% |
| 0.5.0 | 2 | 23 of 64 | `slow_cpu` | 0 | 30% |
| 0.4.0 | 3 | 18 of 78 | `slow_network` | 2 | 18% |
| 0.5.0 | 3 | 8 of 53 | `disk_failing`, `metadata_unavailable` | 0 | 8% |

The same with 200 Mbit/s from each site to each other site, which the uploads saturate: the busiest link needs 57 s a round.

| Release | Run | Samples with a server that is not `healthy` | Problems | Coordinator changes | Steal of the worst server |
|---|---|---|---|---|---|
| 0.4.0 | 1 | 11 of 91 | `metadata_unavailable`, `slow_network` | 5 | 15% |
| 0.5.0 | 1 | 58 of 103 | `excluded`, `slow_cpu` | 0 | 35% |
| 0.4.0 | 2 | 15 of 90 | `metadata_unavailable`, `slow_network` | 4 | 19% |
| 0.5.0 | 2 | 143 of 143 | `slow_cpu` | 0 | 57% |
| 0.4.0 | 3 | 29 of 71 | `excluded`, `metadata_unavailable`, `slow_network` | 8 | 54% |
| 0.5.0 | 3 | 139 of 174 | `slow_cpu` | 0 | 56% |
| 0.5.0 | 4 | 28 of 97 | `slow_cpu` | 0 | 24% |
| 0.4.0 | 4 | 26 of 84 | `excluded`, `metadata_unavailable`, `slow_network` | 5 | 32% |
| 0.5.0 | 5 | 0 of 82 | None | 0 | 33% |
| 0.4.0 | 5 | 12 of 87 | `slow_network` | 4 | 23% |
| 0.5.0 | 6 | 0 of 78 | None | 0 | 22% |
| 0.4.0 | 6 | 9 of 82 | `slow_network` | 3 | 21% |

**Distance and saturated links no longer count as faults.** In nine runs, 0.5.0 never reported `slow_network` or `slow_link`, and kept its coordinator. 0.4.0 reported
`slow_network` in all nine, and changed its coordinator in eight. Whether transfers were repeated was not counted.

**All servers stayed `healthy` in only three of the nine.** In five, a server was `slow_cpu`, and each such server had 24-57% steal, so that verdict was right. In one of those, the
coordinator became `slow_cpu` and gave up its role before the first sample. In the remaining run, one server's writes were far slower than the others' for some seconds; the host's disk was not measured
then. Runs 4 to 6 were added on other machines because steal had affected all of runs 1 to 3.

| Round 2 | 0.4.0 | 0.5.0 |
|---|---|---|
| No cap: close to first response (s) | 6.8 (6.5-9.1) | 6.4 (5.5-13.1) |
| No cap: uploads (s) | 36 (33-39) | 26 (25-29) |
| 200 Mbit/s: close to first response (s) | 10.8 (6.9-16.5) | **14.4 (6.7-25.2)** |
| 200 Mbit/s: uploads (s) | 84 (79-104) | **100 (69-127)** |
| 200 Mbit/s: CPU (core-s) | 588 (506-730) | 456 (329-573) |

**With capped links, 0.5.0 is slower than 0.4.0 whenever a server is `slow_cpu`.** Its two healthy runs answered after 6.7 and 8.3 s, with uploads of 69-70 s. The other four took 11-25 s and 98-127 s. 0.4.0 took
16.5 s and 104 s in its run with 54% steal on one server. The probable cause is that the others compute the excluded server's part, and fetch its data over the capped links: with it excluded at the close, the passes took 14-16 s instead
of 2-3. That was not isolated.

### A lost site

The coordinator was in a site of two servers in all six runs. Both servers got SIGKILL, the first 0.3-0.6 s after the close and the second after 0.9-3.0 s, so their connections were reset.
In the slowest run of 0.5.0, the second had just become the coordinator.
A silent loss, a loss at peak upload, and a loss with 200 Mbit/s links were not run. The Gram stage, which fetches the lost tiles, takes 22-31 s at 0.5.0 and 26-30 s at 0.4.0.

## The target load

Two runs of 0.5.0 with 5,000 members, 2,000 of them live, on nine servers and four load machines of 8 cores. Members used `--processes 16 --transfers 2 --read-reports`, and uploaded without a delay.

**All six versions match the float64 computation,** with errors of 0.66-0.88 of the tolerance. Round 3 has 2,000 updates and 3,000 members in history. One machine would need hours, so a wrapper
around `verify_run`, which is not in the tree, divided the blocks among the 13 machines and added their sums. The solves and comparisons were unchanged, and on a small run it gave the figures of `verify`. It took 14-19 minutes a run.

| Run | Round | Close to first response | Uploads | Acknowledgement p99 | Status p99 | Report p99 | CPU (core-s) | Largest server |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 7.8 s | 91 s | 3.0 s | 1.2 s | | 2,110 | 3.6 GB |
| 1 | 2 | 23 s | 88 s | 5.0 s | 2.7 s | 4.3 s | 3,460 | 5.0 GB |
| 1 | 3 | 93 s | 262 s | 105 s | 3.1 s | 4.4 s | 10,100 | 6.4 GB |
| 2 | 1 | 18 s | 57 s | 3.1 s | 1.0 s | | 1,700 | 3.5 GB |
| 2 | 2 | 34 s | 82 s | 2.5 s | 3.1 s | 4.1 s | 3,410 | 4.9 GB |
| 2 | 3 | 99 s | 210 s | 57 s | 4.7 s | 5.9 s | 8,890 | 5.5 GB |

**These are not times of a healthy deployment.** In each run, one server was `slow_cpu` nearly throughout, with 49% and 57% steal. Replacing the first run's slow machine did not help, because another became slow.

Wrong guess: 24 GB of free disk would do, as in [the earlier runs](target-load.md). That is far below what [the sizing](../docs/performance.md#sizing) asks for. The other eight servers also stored the slow one's
part, so in the first run they held 19-20 GB of shards instead of 17, and 3 GB of scratch files. Late in round 3 of both runs, most were `disk_full`. Uploads were refused, and the clients retried until all were stored.
The coordinator changed ten and six times. The round was still published, with every acknowledged update in its report, but both runs were stopped before round 4, which was to have spread uploads.
