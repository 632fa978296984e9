# What a server that returns during a round costs

In 0.3.0, it [turned 6 s into 69 s or more](bugs/returning-server-slows-round.md).
Each row is one run, on 14 of a VM's 32 cores, and all models were verified. Times are seconds after the close.

```sh
python benchmarks/round.py local --servers 5 --members 600 --live 400 --rounds 2 --downloads headers --observer \
    --processes 12 --transfers 4 --kill-round 2 --kill-delay 3 --restart-seconds 0
```

Series A ran 2191c2c, and C d9c3d22, with other work on the other cores. Series B ran the servers of 2191c2c and shared its cores, at a load
average over 100, so C repeated it.

| Series | Servers | Kill | Ready again | Round 1, healthy | Round 2 |
|---|---|---|---|---|---|
| A | 3 | 0.1 | Never | 4.2 | 16.2 |
| A | 3 | 0.1 | 3.8 | 4.2 | 17.3 |
| A | 3 | 0.1 | 6.2 | 4.2 | 16.3 |
| A | 5 | 0.2 | Never | 4.8 | 16.6 |
| A | 5 | 0.2 | 3.6 | 4.3 | 17.5 |
| A | 5 | 0.1 | 6.9 | 4.5 | 17.9 |
| B | 3 | 0.1 | 15.3 | 6.0 | 27.8 |
| B | 3 | 3.3 | Never | 8.6 | 56.3 |
| B | 3 | 3.2 | 9.9 | 10.2 | 42.6 |
| B | 5 | 0.3 | 14.6 | 8.6 | 24.2 |
| B | 5 | 3.5 | Never | 13.6 | 57.3 |
| B | 5 | 3.8 | 9.3 | 10.1 | 37.8 |
| C | 3 | 0.1 | 13.5 | 4.2 | 16.7 |
| C | 3 | 3.1 | Never | 4.6 | 15.3 |
| C | 3 | 3.1 | 7.2 | 3.7 | 15.6 |
| C | 5 | 0.3 | 13.6 | 4.6 | 18.2 |
| C | 5 | 3.2 | Never | 4.7 | 18.6 |
| C | 5 | 3.2 | 10.7 | 4.4 | 24.7 |

Kills during the uploads, and of servers other than the coordinator, were not timed.

At fb88b52, `--servers 5 --rounds 3 --kill-round 3 --kill-count 2` verified all three versions. With shared cores, the healthy rounds took
7.9 and 6.8 s, and the one that lost two servers 42 s.
