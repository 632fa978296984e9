# A candidate that cost a sixth of the members 28 points won at once (fixed as far as their rows show it)

- **Found by:** a model tester of the clients, on a real server.
- **Symptom:** Ten of 60 members, with eight fraud rows each, fell from an AUC of 90 to 62, and the others rose from 75 to 83. The first such candidate won on three of three seeds, and the release listed one of the ten.
  With 200 fraud rows each, it lost.
- **Cause:** Rule 3 protects those that were already worst off. Rule 5 tested each other member alone, which needs a fall of 35 points with eight fraud rows.
- **Fix:** `_has_many_falls` counts the falls of each size from 10 points up, less k. It compares that count with the gains of the same size, and with the count that independent errors would give.
  The tester's three seeds now lose. In the test, wins among 20 fell from 20 to 0 for the AUC, 5 to 0 for the balanced accuracy, and 18 to 4 for the average precision and the recall.
- **Cost:** False refusals of a better candidate, in 11 settings without a true fall: at most 1% with honest members. With k liars, up to 5% for the AUC and 12% for a recall.
- **Tests:** `test_common_fall_of_small_members_is_refused_although_none_is_clear_alone` and `test_noise_of_small_members_does_not_count_as_a_common_fall`.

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

## The mean of the smallest members

Counting missed a fall of the recall in 4 of 20 trials. It ignores the falls' sizes, and compares them with the true gains of large members.

- **Fix:** `_have_small_members_fallen` takes all members with up to 2^n rows, for each n, and omits the k that fall most. The rest must not lose over 5 points on average and 1.28 standard errors.
- **Tests:** `test_common_fall_of_small_members_is_refused_although_none_is_clear_alone`, now in every metric, `test_common_fall_of_the_auc_of_six_small_members_is_refused` and
  `test_common_fall_of_small_members_needs_more_than_the_possible_liars`. `test_common_fall_of_the_recall_of_some_small_members_is_refused` is an expected failure.

The percentage of refusals with a recall, on the seeds 1000-1299 that chose the rule. Small members have eight fraud rows. In the last column, nobody falls and k lie.

| Added to the count | 12 of 60 fall by 25 | The same, with independent errors | 6 of 60 fall by 28 | Liars |
|---|---|---|---|---|
| Nothing | 71 | 50 | 1 | 2 |
| The same count among the smallest members | 84 | 70 | 1 | 2 |
| Their sum, over 1.8 times the root of their squares | 96 | 79 | 1 | 4 |
| Their sum, over 1.8 standard errors of independent models | 89 | 76 | 27 | 3 |
| The same, over 1.5 | 94 | 84 | 46 | 3 |
| **The same, over 1.28** | 97 | 87 | 61 | 4 |

The percentage of refusals by all rules, before and after, on the unused seeds 5000-5299, or 5000-5059 with 600 members:

| Case | Recall | AUC |
|---|---|---|
| 12 of 60 fall by 25 | 76, 97 | 97, 100 |
| The same, with independent errors | 48, 88 | 93, 100 |
| The same, with 4 to 16 fraud rows | 83, 96 | 98, 100 |
| 6 of 60 fall by 28 | 2, 62 | 27, 96 |
| 60 of 600 fall by 20 | 63, 92 | 95, 100 |
| 12 of 30 small members fall by 25, and the other 18 gain 10 | 22, 22 | 49, 49 |
| 12 small members do not change | 0, 0 | 0, 0 |
| 300 small members of 600 lose 2, and the others gain 10 | 0, 0 | 0, 0 |
| 12 small members do not change, and k lie | 2, 3 | 0, 1 |
| The same, with independent errors | 17, 21 | 14, 19 |
| 300 small members of 600 do not change, and k lie | 77, 77 | 85, 85 |

**Cost:** In 12 settings without a clear fall, false refusals rose by at most 1 in 100 with honest members, and 5 with k liars. The last row is the cost of the older rules:
with all 30 liars, one honest fall by chance exceeds k (47 and 22), and the count measures gains from the median. That is open, and
`test_liars_among_many_small_members_block_no_better_candidate` is its expected failure.

## The bound

A likelihood-ratio test that knows both distributions, and omits the k strongest claims, shows what the recalls can tell. With 5% of false refusals against k liars, in 20,000 trials, it refuses:

| Case | That test | The rules |
|---|---|---|
| 12 of 60 fall by 25 | 100% | 97% |
| 6 of 60 fall by 28 | 59% | 62% |
| 4 of 60 fall by 28 | 16% | Not measured |
| 12 of 30 small members fall, against 30 that do not change and have independent errors | 15% | 22% |

In the last case, the falls and the gains together look like noise. Only more fraud rows can show them, and members evaluate every candidate on the same ones.
