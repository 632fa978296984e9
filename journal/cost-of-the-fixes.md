# What the fixes of 0.4.0 cost in speed

ce98c64 against 5cec309, alternately, three runs of three rounds each, on 32 AMD EPYC cores with etcd 3.4.23. All models were verified.
The figures are the ranges of nine rounds.

| `benchmarks/round.py local --servers 3 --rounds 3` with | Commit | Uploads (s) | Close to download (s) | Servers' CPU (s) |
|---|---|---|---|---|
| `--members 300 --live 200 --parameters 1.25e7` | ce98c64 | 2.6-20.7 | 1.20-1.90 | 60-110 |
| | 5cec309 | 2.5-16.5 | 1.30-2.01 | 65-114 |
| `--members 60 --parameters 1e7` | ce98c64 | 0.65-1.06 | 0.48-0.98 | 11.3-22.9 |
| | 5cec309 | 0.68-0.84 | 0.42-0.73 | 11.6-14.9 |

No cost in time stands out from the noise. The larger load's uploads varied too much, on both commits and for an unknown reason, to
show a small one; two of its runs shared their host. With the smaller load, a server's peak memory rose from 1.02 GB to 1.06-1.09 GB,
and the third round's median CPU time by 5%. Starts, repairs and faults were not timed.

## Confirmation on peers, and recorded log indexes

867124d against 9620ed5, in the same way, with `--servers 5 --members 150 --live 100 --parameters 1e7`. The figures are the medians and
ranges of nine rounds. The first run of 867124d shared its host, and has that row's highest values.

| Commit | Uploads (s) | Close to download (s) | Servers' CPU (s) |
|---|---|---|---|
| 867124d | 1.32 (1.20-1.98) | 0.95 (0.82-1.25) | 28.3 (26.2-43.6) |
| 9620ed5 | 1.37 (1.30-1.53) | 1.09 (0.97-1.23) | 36.7 (35.2-40.0) |
