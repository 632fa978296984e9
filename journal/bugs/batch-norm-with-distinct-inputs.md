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
  and the statistics would no longer follow a shift of the inputs.
- **Cost where BatchNorm works:** Each rule that repairs this task ruins another. The table has the latest version's mean AUC over the groups in rounds 30 to 40, with 12 members in one process, on one seed.
  Only the first row has distinct inputs. SGD has a rate of 0.1 and momentum. The rule that freezes the statistics follows FixBN (arXiv 2303.06530).

  | Task | The batch's statistics | The initial ones | The version's, updated | Frozen after ten rounds |
  |---|---|---|---|---|
  | The tester's, AdamW | **61** | 85 | 83 | 82 |
  | 10 layers, SGD | 89 | | 90 | 89 |
  | Unscaled columns, AdamW | 87 | **76** | 90 | 88 |
  | Unscaled columns, SGD | 88 | | **32** | 88 |
  | The same, with other units from round 20 | 88 | **30** | **30** | **67** |
  | Accuracy of 8 convolutions on digits, SGD | 98 | **8** | **10** | 96 |

  In the first row, batch renormalization toward the version's statistics reached 75, and adding the variance between members to the average 60.
  FedBN's local statistics gave the tester 72 to 79. FedTAN was not tried, since it needs an exchange between the members for every layer and batch.
- **Test:** `tests/known_issues/test_open_batch_norm_bugs.py`, an expected failure.
