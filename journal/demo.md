# A reproducible demo on real servers

## Problem

Rounds close on a timer. With a timer short enough for 60 rounds in a minute, the machine's speed
would decide which updates are late, and so the accuracies in the final table.

## Choice

Exactly 24 of the 40 members report in each round, chosen by the scenario's attendance, and
`min_updates` is 24. A round closes on its last update. Plain averaging trains in the demo's own
process on the same attendance and batches, because the server has no such strategy.

The worst 10% reach 77.8% on one server, and also on five with two killed, against 54.5% for plain
averaging. The default seed is 0, the first one tried. With `FairAggregator`, seeds 0 to 4 gained
23, 12, 21, 25 and 18 points, and the five largest members lost 3.6, 3.6, 1.6, 3.0 and 1.7. These
figures are from the first version of the aggregation defaults.

On 2 cores of a loaded AMD EPYC VM the run takes 34 s, and `scripts/demo` in a fresh clone 86 s.

## What failed

After Ctrl-C the demo stopped its servers at once, and then did not exit: its member threads retried
their requests until their timeout. It now lets those requests finish first.
