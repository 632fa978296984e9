# Releases after a shift

## Problem

In the 20 rounds after a shift of all members, the release's worst 10% trailed the latest version's by 8 to 12 points. A trace showed three causes:
the open candidate waited seven rounds for absent members, doubled losses gave only one unscheduled candidate, and the next moving average still
held versions from before the shift. It once replaced a better release.

## Design

A shift needs two signals. Most members' scores of the release have clearly fallen, which no step can cause, and the guard's losses stay doubled
beyond the unscheduled candidate. The latest version then becomes a candidate after every decision, and a quorum decides it. That lasts for one interval,
and until five rounds pass without a win. These candidates count as no absence and no decline. The rule for a win is unchanged.

With manual approval, nothing changes: each winner would replace the one that awaits approval.

## Results

The worst 10%, as the mean of rounds 5, 10, 15 and 20 after the shift, on seeds 14100-14103. The latest versions are the same in both.

| Task | Latest | Release before | Release now | Paired gain | Releases in the run, before and now |
|---|---|---|---|---|---|
| `drift-shift` | 63.2 | 55.4 | 62.6 | +7.2 ± 1.4 | 10, 22 |
| `demo-shift` | 70.1 | 58.0 | 70.2 | +12.2 ± 2.9 | 7, 18 |
| `small-shift` | 72.2 | 60.2 | 70.7 | +10.5 ± 2.2 | 5, 11 |

`demo-join-300`, `digits-40-join-300`, and `demo-epochs` with a negating or a late inverting member did not change.

## Limits

- These are results of `FairAggregator`. On servers, evaluations arrive up to two versions later, so the lag is longer. It has not been measured.
- Each such release is a whole version, so a member that was absent needs a whole download, or skips the comparison.
- A shift of a minority, or one that does not double most losses, keeps the usual schedule.
