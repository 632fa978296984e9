# Priority by score instead of loss (not adopted)

A member's loss follows its rate of positive rows more than the model's quality for it. The trial replaced the loss ratio r by r^(1 - a) q^a,
where q is 1.02 minus the member's AUC, relative to the live median.

Paired changes of the worst 10% on `wages`, whose members' positive rates differ, on seeds 14100-14105:

| a | Release | Latest |
|---|---|---|
| 0.5 | -0.8 ± 1.1 | 0.0 ± 1.4 |
| 1 | +0.8 ± 1.3 | +1.2 ± 1.7 |

Neither gain exceeds its noise. The task is weak evidence: it overfits early, and its worst 10% are two members.
Not tried: a task with many members and unequal fraud rates, and dividing each loss by the entropy of the member's labels.
