# The file sweep

`tests/faults/test_file_sweep.py` has 864 cases: 18 kinds of file, 4 kinds of damage, 3 scenarios, 3 and 5 servers, and etcd 3.4.23 and
3.5.16. Each has run at least once with seed 1, on one loaded machine, but not all on one commit. None found confirmed data missing or
different. Three timed out, all with five servers on 3.4.23.

| Source | Selection | Cases | Passed | Timed out |
|---|---|---|---|---|
| 77c1993 before its last rebase | `stopped`, `peers-down` and 23 of `running`, with the 17 kinds of that time | 567 | 565 | 2 |
| 867124d | All of `running`, with 17 kinds | 272 | 271 | 1 |
| d1e03be before its last rebase, with the fixes below | `etcd/5/stopped` and `etcd/5/peers-down`, in the order that had failed | 136 | 136 | 0 |
| 814c14e before its last rebase | `provenance` (the 18th kind) and `etcd-database`; with 3 servers also `etcd-log` and `all`; with 5 also `etcd-next-log/flip` | 150 | 150 | 0 |
| fe08312 | `peers-down` with 3 servers: `etcd-log`, `record`, `position` and `all` | 32 | 32 | 0 |

The data directories of all but the first run were in `/dev/shm`. The sweep does not damage the copy of a server's position that is kept there.

## `stopped/index-log/delete` and `running/etcd-next-log/flip`

An emptied server started three learners, and none answered. The cause was a case that had passed shortly before,
`etcd-database/truncate`: [a leader with a truncated database blocked every rejoin](bugs/truncated-leader-blocks-rejoins.md). It shows
only if the lost bytes are free and that server leads, and one replay of the `stopped` sequence without the fix passed. The `running`
failure left its files: server-5's database was 2,113,072 bytes long, less than its page count. In the replay with the fix, server-5
reported that and rejoined.

## `peers-down/shards/truncate`

A truncated shard kept its content for 180 s, so the case ended before a minority was destroyed. Its logs were lost, so the cause
below is the only one that reading found and that reproduces the symptom, and is not proven for that run.

- A server that is killed between storing an object and committing it leaves sealed shards with an intent. They were never confirmed,
  so they are not scrubbed, and they are deleted once the intent expires, after at least 300 s. The test waited 180 s for them.
- With a crash injected before an upload's admission, the case timed out in the same way on 867124d, on that one shard. It was deleted
  322 s later. The case then continued, destroyed a minority, and found nothing missing or different.
- Without the injection, 26 repetitions passed and left no intent. Each logged "0 of the 3 readable fragments", as the failed run did.
  That is expected while the damaged server is the only running holder of the last round.

The test now excuses an unrepaired shard only while its object has an intent, and names the shards when it times out.
No later run has needed that exception.
