# Start-up and bulk times of the operator's commands

`benchmarks/commands.py` at 600 members and 1,000 rounds, on a 32-core VM with a load average of 37
to 65 from other work. Differences under 30% are ties unless runs alternated.

The expectation was that reports and member lists would dominate. They do not: a report took as
long as `cluster pause`. Start-up was nearly everything.

| Change | Before | After |
|---|---|---|
| No NumPy in the transport's imports, and one OpenBLAS thread where it is still loaded (measured together, not alternating): `status` | 0.94 s, 2.0 s of CPU | 0.64 s, 0.6 s of CPU |
| Rename the durable pending credential into the kit instead of writing and syncing it again, with 16 threads: 600 members, alternating | 8.4 to 9.0 s | 5.4 to 7.1 s |
| 16 threads alone, alternating | 5.2 to 7.1 s | 6.1 to 6.7 s |

The threads were meant to let the file system commit syncs together. The first comparison credited
them with the rename's gain; by themselves they gain nothing, and they were removed.

Two later changes, at a load average near 200:

| Change | Before | After |
|---|---|---|
| No imports in `layerfair.cluster`'s package module, which loaded aiohttp: `member add`, `rotate`, `revoke` (not alternating) | 1.3 to 1.4 s | 0.6 to 0.7 s |
| Start the fork server before the server's own imports: five local servers until ready, alternating | 3.6, 3.9, 3.6, 6.0 s | 3.0, 2.6, 3.2, 3.1 s |

The first fork had blocked the event loop, and with it etcd's start, until the fork server had
imported the same modules a second time. In that run `member add --csv` took 9.5 s for 2.1 s of CPU.

Not done: a restored or emptied server indexes archived rounds at about 20 ms each: JSON
decoding 30%, summaries 20%, SQLite 20%, encoding and compressing again 20%.
