# Enumerating the decision to start etcd

## Problem

`find_disk_fault` had a cyclomatic complexity of 54, and mixed clocks, requests and mutation. Each of its rules came from one lost write,
and had one process test with one schedule. Nothing showed whether the rules were sufficient, or all needed.

## Design

`decide_start` and `decide_comparison` are pure functions. `tests/support/start_model.py` drives the first through every interleaving of a schedule
of events, and checks that no majority of running members can elect a log without the last acknowledged write.
One outage kills, reboots, reverts or empties any set of servers, of which at most a minority has lost data.

| Servers | Schedule | Symmetry assumed | States | Seconds |
|---|---|---|---|---|
| 3 | write outage confirm partition | no | 25,703 | 6 |
| 3 | outage stall write outage | no | 49,199 | 8 |
| 5 | write outage | yes | about 30,000 | 5 |
| 3 | write outage confirm outage | no | 156,523 | 28 |
| 3 | write outage partition confirm partition | no | 33,143 | 9 |
| 3 | write outage stall confirm partition | no | 32,174 | 9 |
| 3 | outage write read outage confirm partition | yes | 115,774 | 35 |
| 3 | any four events | yes | 1,004,902 | 127 |
| 5 | write outage confirm | yes | 495,454 | 99 |
| 5 | write outage partition | yes | 117,830 | 102 |

None loses a write. Each time is from one run on one core of a busy machine. The last seven rows need `LAYERFAIR_DEEP_ENUMERATION=1`.

These schedules were added with [withdrawals](bugs/reboot-waits-for-unstartable-peer.md) and with [stops during a start](bugs/clean-stop-during-start-needs-operator.md).
None loses a write.

| Servers | Schedule | Symmetry assumed | States |
|---|---|---|---|
| 3 | write outage withdraw outage | yes | 66,491 |
| 3 | write outage withdraw confirm partition | yes | 30,471 |
| 3 | outage withdraw stall write outage | yes | 157,123 |
| 5 | write outage withdraw | yes | 903,837 |
| 3 | stop partition stop partition write outage | yes | 60,157 |
| 3 | write stop outage stop partition | yes | 10,146 |
| 3 | write outage confirm stop partition | no | 35,099 |

They refuted two first versions: one that ranked a withdrawn disk last although an operator had confirmed it, and one with an outdated report after etcd's exit.

With `promote`, one voter still has the record of a [learner](bugs/unpromoted-learner-blocks-rebooted-voter.md). No write is lost in `promote write outage withdraw` (49,025 states), or,
with symmetry assumed, in `promote withdraw write outage withdraw partition` (228,179). A learner that never counts as a voter loses one.

The model omits other membership changes, accepted rollbacks, malformed databases, peers of earlier releases, a term that a reverted disk uses again, and
reports of one poll that date from different moments. It has its own counterpart of the code that reads and writes the disk's files.
It checks safety, not progress.

## Results

- It found two losses, both then reproduced with real processes: an [outdated barrier](bugs/outdated-barrier-elects-reverted-disk.md), and a
  [revert after a confirmation](bugs/disk-reverted-after-confirmation-votes.md).
- No rule was deleted. A write is lost without any one of these: the wait for absent servers, the ranking, the announcement, the two waits of a
  confirmed disk, and the wait for the peers' markers. The tests plant each of these bugs.
- The model never triggers the wait for a blocked `supervisor_port`, so safety does not need it within these bounds. It stays because it names the cause.

## What failed

- Three arbitrary events took 14 s for 140,599 states, and reached neither loss. Four did not finish in 40 s. Fixed schedules reach deeper in less time.
- Merging states that differ only in the servers' order hid three of eight planted bugs, because names break ties between equal logs. Keeping the states in
  which the reverted disk wins the tie finds all eight. The merge remains a heuristic, so the search on five servers is not exhaustive.
- On five servers, `write outage confirm partition` did not finish in 15 minutes.
- The first counterexample was false: the model's saved record did not expose earlier copies, as a real one does.

## Can a running peer prove a rebooted disk?

With one of three servers absent, one reboot stops the rounds. The proposal was that the server which kept running has every write, since the
absence is committed, and can therefore let the rebooted one start.

**As stated, it loses a write,** even if that server really has every write. A and B acknowledge one. A is reverted and rebooted, and starts because of B.
B pauses before A has caught up, and C, which never received the record of its absence, elects a leader with A.
`test_running_peer_with_every_write_cannot_prove_a_rebooted_disk` finds this in 1,526 states.

With one more condition, a variant of the model lost nothing: **A's first quorum must include B.** That covered three servers and one write, followed by
`outage partition outage partition` (79,378 states) or `outage confirm partition` (28,406). The variant assumes that B's knowledge is right.
A would have to refuse Raft connections from and to C until its first quorum. Neither that nor the committed absence is built,
because B cannot have that knowledge: see [clean stops](clean-stops.md).
