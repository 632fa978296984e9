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

0.5.0 is 3293254b. Each release ran its own `benchmarks/round.py`, with the steps that `--help` gives for separate machines, and a new deployment for each run:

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

### A lost site

The coordinator was in a site of two servers in all six runs. Both servers got SIGKILL, the first 0.3-0.6 s after the close and the second after 0.9-3.0 s, so their connections were reset.
A silent loss, a loss at peak upload, and a loss with 200 Mbit/s links were not run. The Gram stage, which fetches the lost tiles, takes 22-31 s at 0.5.0 and 26-30 s at 0.4.0.
