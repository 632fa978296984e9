# Timings outside the round

These runs checked that no page, command or recovery is slow at the reference size. Most shared the
machine with other work, so they are upper bounds. The index timings precede the background summaries
described in [reports.md](reports.md).

## Dashboard

600 members, 1,000 rounds and 40 layers on one server, with a member's credential and an empty
browser cache. Median (worst) of three runs in Chromium 156 on a 32-core AMD EPYC VM that other work
overloaded (load average 60 to 70). The administrator's overview has 747 kB, and takes 4.7 s at 2 Mbit/s.

| Page | Load on loopback, ms | Load at 2 Mbit/s and 50 ms, ms | Switch from another page, ms | Transferred, kB |
|---|---|---|---|---|
| Overview | 2,216 (2,456) | 3,244 (3,748) | 153 (261) | 464 |
| Members | 1,573 (1,771) | 1,542 (1,590) | 177 (194) | 80 |
| Layers | 1,224 (1,316) | 1,247 (1,278) | 70 (171) | 64 |
| Rounds | 1,463 (1,640) | 3,456 (3,617) | 176 (216) | 464 |
| Cluster | 1,032 (1,071) | 1,216 (1,534) | 46 (72) | 46 |

```sh
python benchmarks/dashboard.py --repeats 3                 # Generates the history in about a minute.
python benchmarks/dashboard.py --repeats 3 --link-mbit 2
```

## Commands

With 600 members, 1,000 rounds and a 13 kB model of 40 layers on one server, from process start to
exit, three runs each. The machine was a 32-core AMD EPYC VM with a load average near 200 from other
work, so these are pessimistic. Up to a second or so, the time is Python's start-up.

```sh
PYTHONPATH=tests python -m support.history history && python benchmarks/commands.py history
```

| Command | Median | Worst |
|---|---|---|
| `--help` | 0.5 s | 0.6 s |
| `status`, `report`, `audit`, `member list`, every `model` command, `cluster pause`, `resume`, `set`, `wait` | 0.5 to 0.7 s | 2.8 s |
| `member add`, `rotate`, `revoke`, `cluster rotate-admin` | 0.5 to 0.7 s | 2.3 s |
| `member add --csv` with 600 new members | 9.5 s | 10.0 s |
| `backup create` | 1.7 s | 2.8 s |
| `backup verify` | 0.7 s | 1.3 s |
| `backup restore` | 3.7 s | 4.9 s |
| Starting the restored server, until it serves every report | 24 s | 24 s |

Most of the last row is the indexing of archived rounds, about 20 ms each; updates wait for it too.
It has [since become](archive-index.md) five times faster.

With a 100 MB model on three local servers, a backup of 1.2 GB took 6.4 to 6.6 s in 71 MB of memory.
In one run each, `model export` took 1.9 s, `backup restore` 2.7 s, and the restored cluster was
ready after 10 s.

## Report routes

`python benchmarks/report_routes.py`: one server with 64 rounds and 40 layers, over loopback, on a
32-core AMD EPYC VM that other work overloaded (load average 60 to 75). A process builds a report on
the first request; the other figure is the median of nine later requests.

| Request | 6 members: first, later, size | 5,000 members: first, later, size |
|---|---|---|
| Latest report, whole | 35 ms, 8 ms, 15 kB | 425 ms, 11 ms, 1,991 kB |
| Archived report, anonymous | 33 ms, 9 ms, 13 kB | 156 ms, 13 ms, 60 kB |
| CSV of a built report, whole | 10 ms, 11 ms, 1 kB | 103 ms, 8 ms, 770 kB |
| CSV of a built report, anonymous | 12 ms, 14 ms, 1 kB | 28 ms, 34 ms, 127 kB |
| 64 summaries, of which 32 are not archived | 55 ms, 32 ms, 185 kB | 7,474 ms, 35 ms, 198 kB |
| Version list, after the summaries | 28 ms, 30 ms, 39 kB | 21 ms, 29 ms, 42 kB |

## Model replacement

`time layerfair model replace FILE` with `layerfair local-cluster --servers 3`, three runs each. The
machine had 32 cores, one disk and a load average of about 75 from other work.

| Model | Until published |
|---|---|
| 4 kB | 1.7 to 2.2 s |
| 100 MB | 3.5 to 4.1 s |
| 1 GB | 24 to 43 s |

## Client and adapters

One client and local servers over loopback, on a busy 32-core AMD EPYC VM with Python 3.11. The first
two commands are modes of `python benchmarks/client_transfers.py`.

| Command | Measurement | Result |
|---|---|---|
| `transfers` | Client CPU for a 100 MB download, verified | 0.21-0.27 s; 0.35 s in the first round |
| | Client CPU for a 100 MB upload | 0.15-0.22 s |
| | Peak memory, with the `weights` copy | 278 MB |
| `failover --servers 9` | Acknowledgement of 1 MB after 4 servers are killed, its own among them | 0.4-1.5 s |
| | The same with 4 servers paused | 3.3-3.4 s |
| `python examples/pytorch_deep_model.py --members 3` | Mean held-out loss of a 40-layer, 25M-parameter BatchNorm model on 3 servers, versions 0, 1, 4 and 8 | 0.690, 0.273, 0.229, 0.121 |
| `python benchmarks/adapters.py` | `evaluate_classifier` on 1,000 and 5 million rows | 1-4 ms; 3.0-3.7 s |
| | `save_initial_model` or `load_best_model`, 0.04 and 100 MB | 2-14 ms; 0.06-0.11 s |
| | A PyTorch round with `local_tensors` or `keep_best_of`, 0.04 and 100 MB | 0.3-0.4 s; 3.4-4.2 s (3.8-4.7 s without them) |
| | A round of a Flower `Client` or `ClientApp`, 0.04 and 100 MB | 0.3-0.4 s; 2.4-5.9 s |

## Metadata recovery

Five servers on one busy machine (AMD EPYC, 32 shared cores, etcd 3.4.23), three runs each, from
`python benchmarks/metadata.py`. A time runs from the start of `layerfair server` until that server
can write metadata, and excludes the repair of fragments.

| Event | Seconds |
|---|---|
| etcd's leader killed, until another server can write | 1.6, 1.6, 1.6 |
| One server restarted | 2.8, 2.7, 2.4 |
| All servers killed and restarted | 2.8, 3.3, 3.2 |
| One restarted while two are dead | 4.9, 5.0, 4.5 |
| One wiped | 2.7, 2.8, 2.8 |
| Two wiped | 3.6, 16.7, 9.8 |
| One wiped while another is paused | 34.0, 33.7, 34.2 |

In the same run, one process with 64 concurrent requests made 1,700 to 2,100 commits a second; a lone
commit took 5 ms.
