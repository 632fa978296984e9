# Serving releases

To compare a candidate with the release, a member must hold both. That may add at most 20% to its
bytes, and nothing to the time from close to download.

## The base of a candidate's step

Only the last option was built. The others were ruled out by arithmetic, for 100 MB and 10 rounds.

| Option | Cost |
|---|---|
| A whole download | 100 MB on 272 MB: 37% for a member that attends every round. |
| A step from the version that it was built at | The candidate is ready after that version's download, so members have usually moved on. Those that missed a winner need the whole release. |
| **A step from the release** | One step a candidate. A winner's step is also the step between releases. |

A model's first candidate has no release to start from. It is a version, and opens in that version's
publication, so that members learn of it while they hold it.

`benchmarks/release_cost.py bytes`: 720 rounds, real clients, 30 members sampled from 600 of which 173 to
429 attend, two layers of 500,000 values. Every candidate wins, which is the worst case.

| Attendance | Members | Added bytes |
|---|---|---|
| Every round | 3 | 5.1% |
| Rotating | 6 | 5.9-7.9% |
| Absent for days | 6 | 7.8-14.7% |
| Absent for hours | 6 | 12.1-17.3%, and one at **20.8%** |
| One round an hour | 3 | 9.2-9.3% |
| One round a day | 6 | **40-61%** |

The guess was that long absences would cost most. Short ones do: the version's download is capped at one
model after 7 rounds, and the release's only after 7 releases. A daily member downloads both whole.
Four bits instead of five would save about a fifth, with twice the rounding error, and was not tried. A
byte budget in the member loop would bound the share, but would leave the rarest members out of decisions.

## The average

Reading the last K retained versions costs K whole models a candidate, and depends on `retained_versions`.
A durable average costs one more erasure-coded model a round. Members evaluate every candidate, so a
worse average costs at most one interval: it is a scratch file, which a new coordinator starts again.

With a 1 GB model on a busy machine, a candidate opened 11 s after the publication, with a step of 130 MB.
Six processes peaked at 105 MB or less. One had reached 1,051 MB before the first release, and stayed there.

`release_cost.py latency` (100 MB, three servers, four members) was inconclusive at a load average of 50
to 140 on 32 cores. Medians were 1.97, 1.45 and 1.07 s without candidates, and 1.01, 2.41 and 0.93 s with
`release_interval=2`, alternately.

## Mistakes

- Retention stopped keeping the best version, so an upgrade would have deleted the one that 0.2.0 had
  kept. The migration now pins it.
- A rollback read its version's evaluations through the archive's index, and failed while that was rebuilt.
