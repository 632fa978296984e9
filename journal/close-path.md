# The round trips between the close and a download

## Problem

On nine servers in three sites, e91ea723 spent 4.1 s of the target round with no stage running, 1.3-1.6 s on the assembly, and 3.4-6.2 s
from the publication to a whole download. A trace of the coordinator's requests showed few computations and many serial requests. Between sites, a metadata
request takes two to four round trips, and over a second while 2,000 members send their evaluations.

| Serial metadata requests of a large round | Before | After |
|---|---|---|
| From the last update to the first stage | 7-9: state, (members, admissions), close inputs, intent, object, close, state, round inputs | 3: state, close, state. The last Gram pass starts after the first. |
| From the last pass to the publication | 4-5: intent, (stand-ins), intent, object, commit | 2: object, commit |
| From the publication to the first byte | 3 for a member, 5 for an administrator | 2 |

The guess had been that the transfer of 100 MB was slow. The machines' counters showed that it took 0.5 s, and began 2-5.4 s after the publication.

## Method

Three servers in network namespaces on four shared cores, 80 ms apart through the TUN device of `benchmarks/three_sites.py`, with the members of
`benchmarks/round.py`, `--downloads headers` and `--observer`. Three runs of e91ea723 alternated with three of 6993685d plus only these changes. Every version
matched float64. *Small* has 4 live members of 6 and a model of 32 MB, in rounds 2 to 4. *Large* has 900 of 1,500 and 80 KB, in rounds 1 and 2.

The changes were timed together. Each row is a phase that only the named ones shorten. Figures are medians and ranges in seconds.

| Phase | Changes | Small, before | After | Large, before | After |
|---|---|---|---|---|---|
| Last update to the first stage | 1, 2 | 1.67 (0.95-1.97) | 0.59 (0.43-0.83) | 1.75 (1.13-2.23) | 0.82 (0.75-1.00) |
| Assembly | 4, 5 | 1.09 (0.89-1.31) | 0.73 (0.54-0.86) | 0.39 (0.19-0.39) | 0.29 (0.21-0.41) |
| Assembly to the publication's reply | 3 | 0.32 (0.24-0.35) | 0.24 (0.23-0.41) | 0.64 (0.56-0.83) | 0.38 (0.30-0.39) |
| That reply to the median member's headers | 6 | 0.33 (0.25-0.41) | 0.16 (0.08-0.17) | 1.24 (1.03-1.50) | 0.71 (0.43-0.86) |
| That reply to the whole download | 6, 7 | 1.08 (0.67-1.21) | 0.29 (0.21-0.53) | 2.80 (2.01-3.72) | 0.62 (0.46-1.03) |
| Last update to the whole download | All | 4.67 (4.16-5.65) | 2.56 (2.20-2.86) | 8.87 (7.75-10.00) | 5.44 (4.17-6.11) |
| Acknowledgement, p50 | 5 | 1.19 (1.18-1.24) | 0.96 (0.81-1.40) | 1.83 (1.74-2.05) | 1.90 (1.77-2.10) |

## Changes

1. **The state and the round's inputs are one snapshot.** Reading 5,000 members again and again would be costly, so the coordinator caches each prefix, and reads the
   entries written since and the prefix's count. An equal count proves that no key was deleted. The regression guard uses the same snapshot, and reads again only before a restore.
   It had delayed one close by 1.3 s. Cost: while a round is open, each read of the state makes etcd scan those prefixes.
2. **A closed round's record omits the evaluations,** which the publication adds anyway. It then needs no object. A guard's close and a replacement keep them.
3. **The version's intent is declared beside the stages,** with a spare ID for a large record. The checkpoint's encoding and the stand-in state run beside the assembly.
   Cost: a failed attempt declares and aborts an intent.
4. **The control process fetches the payloads,** in six groups at once over persistent connections. Whichever compute worker was free had opened its own.
   Alone, with eight groups, this gained little: 1.61-1.64 s against 1.71-1.72 for 100 MB, in one run each. Slow start dominated.
5. **Message streams use BBR if the round trip is at least 10 ms.** After a pause CUBIC starts again with ten segments, and 170 KB took 0.36-0.61 s. With BBR they take 0.12-0.27 s,
   except on a new connection. With eight groups, the checkpoint took one of the eight persistent connections, and the ninth took 0.53 s.
   Alone, in one run each of four rounds of 16 uploads: with 200 Mbit/s links, the assembly took 0.68-0.76 s against 0.93-1.08, and the median acknowledgement 1.5-2.1 s against 2.3-2.6.
   Without a limit, they took 0.48-0.76 s against 0.75-0.82, and 0.9-1.1 s against 1.3-1.4. Lossy links were not measured.
6. **A long poll reads the member's keys before it waits.** All polls of a process then share one read of the published version. If the audit count or the releases have changed
   meanwhile, a poll reads its own keys again. The commit of the served version still precedes the first byte (P2). Cost: an expiring poll reads one more key of its own.
7. **An export's audit entry is in the transaction of its served version.**

## What failed, or was not built

- `plan_round` takes 0.14 s for 5,000 members and `assess_round` 0.22 s, with flat profiles. Matrix products are a quarter of the assessment. Neither was changed.
- BBR on the control port too gave an assembly of 0.42-0.51 s in one run, against 0.55-0.80 in another, and would help every stage's messages. The bandwidth probes share
  those connections and compare links with each other, so it needs the throttling campaigns between sites first.
- Keeping CUBIC's window with small packets was not tried: Linux also shrinks a window that is not used.
- Sending a download's first bytes before the served version is committed would save a request, but its headers already give the member the version.

## What stands in the way

On the nine machines, with these and the other changes of 7bb3b445, the assembly takes 0.8 s. The median member has the headers 0.2-0.5 s after the publication.
A whole download ends after 1.3-1.9 s at the reference load and 2.6-3.9 s at the target, against a limit of 0.3 s. Its transfer takes 0.5-1 s. At the target, the first byte
follows the other members' headers by 1.3-2.4 s, in which the only request is the served version's commit. It competes with the 2,000 evaluations that the benchmark's
members send without downloading. The assembly's rest is one request to each server, one to its peers, and building and hashing the whole model everywhere.
