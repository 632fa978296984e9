# One primary metric

## Problem

Release 0.4 used three metrics: the AUC for releases, the balanced accuracy for the headline, and the accuracy for the fairness score.
With rare fraud, the last two [hid members at chance](bugs/report-hides-member-at-chance.md). The headline also averaged balanced accuracies with
the accuracies of members without a confusion matrix, so two views of one comparison had different means.

Options without figures were decided by argument.

## The default

| Option | Outcome |
|---|---|
| Balanced accuracy at a tuned threshold | Needs a threshold per member, and with the accuracy it gives the recall. |
| Average precision | Its chance level is the fraud rate, so it ranks members by that rate and discloses it. |
| Recall at an alert rate | No rate suits every deployment, and it is a recall. |
| **AUC** | Chosen. Independent of the fraud rate and of a threshold, and `evaluate_classifier` of release 0.4 already sends it. |

## Members that do not send it

| Option | Outcome |
|---|---|
| No substitute | Hand-written evaluations and models with over 100 classes would have no headline. |
| A substitute per member | Mixes metrics in one mean. It remains only for the behind list, which compares with that substitute's own mean. |
| The metric of most evaluations of the version | One evaluation commits a round, so one member would choose. |
| **The metric that most members have, with last known scores** | Chosen. Absent members' old scores would keep a metric for ever, so it is skipped once most evaluators, and more than the outlier limit, omit it. |

At an exact tie, one further member still tips the majority. Every report names its metric for that reason. No rule with a substitute avoids it:
`docs/guarantees.md` has the argument. Hysteresis only moves the tie, and a fixed metric leaves deployments that never send it without a headline.

The alert rate is part of the score's name, such as `recall_at_0.02`. A changed rate is then a changed metric, and needs no rule of its own.

Reports are computed from stored evaluations, so old ones could have gained the new headline. They keep the old one, because a committed report
must not change. A deployment therefore shows its release from 0.4 in balanced accuracy until the next release.

## Intervals

A member is behind if its whole 95% interval is below the mean. The first plan was the Wilson interval with the balanced accuracy's n, which is
about 4 p for p rare positives, and which release decisions already used for the AUC. It is too narrow.

Coverage of the mean score in 400 samples with 1% positives and normal scores, from `measure_coverage` in `tests/rounds/test_primary_metric.py`.
Each range is over 10 and 50 positives, and separations of 0 and 2 standard deviations:

| Metric | n = 4 p | Chosen n | Its coverage |
|---|---|---|---|
| AUC | 89% to 97% | 2 p | 98% to 99.5% |
| Average precision | 68% to 99% | p | 94% to 100% |
| Recall at 2% | 41% to 82% | p | 93% to 98% |

Rule 5 of the release decision uses the same n, so a member's noise in AUC is 1.4 times that of release 0.4.
