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

## Rare members

A release and a version share none of their low bits, so a member that has neither needs about two models.

| Option | Result |
|---|---|
| Four bits for large layers | On a 512-wide perceptron (digits, ten chained candidates, three seeds), 3.3 bits a value after compression instead of 4.2, and a loss within 0.06% of the unrounded one (five bits: 0.05%; three: 0.33%). The rounding error doubles to 12% of the change, and a test bounds it by 6%. It also does nothing about the whole release. Committed in 7c3cfcd, and reverted. |
| Releases whose weights are quantized | Not built. A whole release would be a third of the size, but a worse model. |
| **A byte budget in the client** | It asks for the sizes first, and skips a comparison that would take releases over 20% of its training bytes. |

The budget was first rejected because it leaves the rarest members out of decisions. But a daily member
saw only 4% of the candidates before, and by the same arithmetic sees 1.4% now. Exempt are a member's first
comparison, since a newcomer would otherwise wait about 17 rounds; one step from the held release; and any
comparison after an undecided candidate, so that releases continue if all members are rare.

With the budget, five bits and `--seed 1`, 71 releases in five days:

| Attendance | Added bytes |
|---|---|
| Every round | 4.9% |
| Rotating | 5.7-7.8% |
| Absent for days | 0-12.2% |
| Absent for hours | 11.9-15.1% |
| One round an hour | 8.9-9.1% |
| One round a day | 20.0-20.1%, the size of the exempt first comparison. Over fewer days its share is higher. |

## The average

Reading the last K retained versions costs K whole models a candidate, and depends on `retained_versions`.
A durable average costs one more erasure-coded model a round. Members evaluate every candidate, so a
worse average costs at most one interval: it is a scratch file, which a new coordinator starts again.

With a 1 GB model on a busy machine, a candidate opened 11 s after the publication, with a step of 130 MB.
Six processes peaked at 105 MB or less. One had reached 1,051 MB before the first release, and stayed there.

`release_cost.py latency` (100 MB, three servers, four members) was inconclusive at a load average of 50
to 140 on 32 cores. Medians were 1.97, 1.45 and 1.07 s without candidates, and 1.01, 2.41 and 0.93 s with
`release_interval=2`, alternately. On an idle machine (35f05b6, `--rounds 12`, the last eight rounds of three alternating runs), the
ranges overlap:

| | Medians | Worst rounds |
|---|---|---|
| No candidates | 0.88, 0.86, 0.93 s | 0.93, 0.92, 1.01 s |
| `release_interval=2` | 0.95, 0.86, 0.89 s | 1.13, 0.88, 0.99 s |

That is the reference model, but four members and not 400. Building a candidate does not depend on their number.

## Mistakes

- Retention stopped keeping the best version, so an upgrade would have deleted the one that 0.2.0 had
  kept. The migration now pins it.
- A rollback read its version's evaluations through the archive's index, and failed while that was rebuilt.
