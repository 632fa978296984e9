# With BatchNorm and members whose inputs differ, the model stays near chance (open)

- **Found by:** an independent tester, on a real server, with AdamW and 1% fraud.
- **Symptom:** Three groups had column means about one standard deviation apart. Their AUCs on the release were 67, 55 and 48, against 83, 83 and 86 with LayerNorm.
  In one process, FedAvg gave them 86, 50 and 40, because its statistics are those of the largest members.
- **Cause:** In training mode, each member's batch statistics remove its group's offset. Its gradient is then that of another function than the deployed one, which has the average statistics.
  The servers receive no gradient of the deployed function, so only the members' training can correct it.
- **Tried:** The latest version's mean AUC over the groups after 60 rounds of SGD in one process, on three seeds, with the lowest group of any seed in brackets.

  | The members normalize with | 2 layers | 8 layers | 2 layers, equal inputs |
  |---|---|---|---|
  | Their batch's statistics | 75 (59) | 61 (55) | 76 (69) |
  | The version's statistics, which they go on updating | 88 (86) | 69 (48) | 79 (73) |
  | Their batch's for ten rounds, then the version's, which stay constant | 87 (86) | 84 (78) | 80 (73) |
  | LayerNorm | 88 (86) | | |

  The second rule fails in the deep network. The third works here. It is not the loop's default: it would override the member's `train()` in every model,
  the statistics would no longer follow a shift of the inputs, and it was measured only on this task.
- **Test:** `tests/known_issues/test_open_batch_norm_bugs.py`, an expected failure.
