# A candidate that cost a sixth of the members 28 points won at once (fixed as far as their rows show it)

- **Found by:** a model tester of the clients, on a real server.
- **Symptom:** Ten of 60 members, with eight fraud rows each, fell from an AUC of 90 to 62, and the others rose from 75 to 83. The first such candidate won on three of three seeds, and the release listed one of the ten.
  With 200 fraud rows each, it lost.
- **Cause:** Rule 3 protects those that were already worst off. Rule 5 tested each other member alone, which needs a fall of 35 points with eight fraud rows.
- **Fix:** `has_many_falls` counts the falls of each size from 10 points up, less k. It compares that count with the gains of the same size, and with the count that independent errors would give.
  The tester's three seeds now lose. In the test, wins among 20 fell from 20 to 0 for the AUC, 5 to 0 for the balanced accuracy, and 18 to 4 for the average precision and the recall.
- **Cost:** False refusals of a better candidate, in 11 settings without a true fall: at most 1% with honest members. With k liars, up to 5% for the AUC and 12% for a recall.
- **Tests:** `test_common_fall_of_small_members_is_refused_although_none_is_clear_alone` and `test_noise_of_small_members_does_not_count_as_a_common_fall`.
  `test_common_fall_of_the_recall_of_small_members_is_refused` is an expected failure.

## Options

The percentage of sampled AUC comparisons that each test refuses, of 100, or of 20 with 600 members. These trials also chose the rule. In the last column nobody falls, 35 members gain 20 points, and k lie.

| The falls are compared with | 10 of 60 fall | The same, among 30 small members | 10 fall, others gain 25 | 6 of 60 fall | 60 of 600 fall by 20 | Liars |
|---|---|---|---|---|---|---|
| Gains of the same size | 61 | 26 | 1 | 0 | 10 | 0 |
| Independent errors | 93 | 45 | 99 | 22 | 0 | 0 |
| Either | 93 | 52 | 99 | 22 | 10 | 0 |
| **Either, with gains measured from the median, up to 5 points** | 98 | 76 | 99 | 22 | 85 | 1 |
| Either, with gains measured from the median | 98 | 79 | 100 | 22 | 85 | 16 |

With a recall, the chosen rule refuses only 31, 5, 55, 1 and 0 in the first five columns. Errors of 0.77 times the bound detected more falls of the AUC (71 with 6 members), and were not tried with a recall, for which the bound is exact.
