# The file sweep

`tests/faults/test_file_sweep.py` ran once with seed 1, on the source of 77c1993 before its last rebase, with etcd 3.4.23 and 3.5.16,
and 3 and 5 servers on one loaded machine. It has 17 kinds of file and 4 kinds of damage.

| Scenario | Cases | Passed | Failed | Not run |
|---|---|---|---|---|
| `stopped` | 272 | 271 | 1 | 0 |
| `peers-down` | 272 | 271 | 1 | 0 |
| `running` | 272 | 23 | 0 | 249 |

No case found confirmed data missing or different. Both failures are timeouts of 180 s with five servers on 3.4.23. Neither was
repeated or fixed, and their causes are unknown.

- `stopped/index-log/delete`: After the data had been verified, one of the two emptied servers started three learners, and none
  answered. The other server waited for it.
- `peers-down/shards/truncate`: A truncated shard kept its content, so the case ended before a minority was destroyed.
