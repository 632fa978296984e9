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

Not done: commands that write kits still spend 0.6 s importing `layerfair.cluster`, whose package
module loads aiohttp. A restored or emptied server indexes archived rounds at about 20 ms each: JSON
decoding 30%, summaries 20%, SQLite 20%, encoding and compressing again 20%.
