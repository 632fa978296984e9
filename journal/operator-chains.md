# Chains of the operator's procedures

Each procedure had its own tests, but most bugs of 0.3.0 in this area needed two procedures in a row, or an interruption.
`tests/chains` runs seeded chains on real processes. [CONTRIBUTING.md](../CONTRIBUTING.md#chains-of-operations) has the command.

## Design

- Every machine runs from its own copy of a server directory, so that a retired machine can still run.
- The history checker was not used: it replays every round from round 1, which a restore makes impossible. The chain keeps
  the time intervals that restores may lose, and requires every acknowledgement and report outside them.
- A command is killed after a seeded number of socket writes and renames. A random delay would nearly always hit its imports.
- A thread presents every revoked credential to every running server, old ones and forwarders included.
- At the end a minority is destroyed, and every receipt, report and retained model is read from the others.

## What it does not check

- The seed fixes the steps and kill points, but not the timing.
- Under 0.3.0 nothing is killed or overlapped until the upgrade, because that release has known bugs there.
- "Affects no later version" is checked by the reports' lists of updates, not by the weights or the stored history.
- Old servers are stopped before a restore, as the manual says.

## Results

Seeds 1 to 16 with six steps each passed on commit 585920e, with etcd 3.4.23, on a loaded machine.

| | Count |
|---|---|
| Replacements, moves (abandoned), restores | 27, 25 (7), 21 |
| Renewals, upgrades from 0.3.0 | 23, 8 |
| Overlapping revocations, rotations, backups | 37, 46, 21 |
| Commands finished, killed, duplicated | 749, 309, 187 |
| Killed servers | 144 |
| Verified receipts, models | 4,977, 1,244 |
| Requests with a revoked credential that were refused | 20,137 |

## Models and erasures

`ModelChain` adds, promotes, pauses and retires models, and enrols, revokes and erases members, between backups, restores and moves. A server crash overlaps each step.
It finishes the erasures by pausing every model, kills the coordinator within 0.5 s of that, and then searches a new backup, the responses and the server directories for the IDs.
It omits the metadata's files and the shards, which keep deleted bytes for a while. The backup has their current content.

Seed 1 passed twice, with 14 steps, 26 killed servers and 148 comparisons of earlier reports, and found no bug. The first run's promotion was refused for lack of a release,
so the chain now makes one. Seeds 2 to 4 were stopped unfinished after 19 minutes on overloaded cores, without a failure.

## The search of shards

The search for an erased ID first omitted the shards, where compression and stripes can hide it. It now reads them, the spare files and the operator's directory. It also requires that each
archive segment, checkpoint and large value from before the erasure's end is either in the searched backup or deleted. The test ends the holds of killed commands, and excuses the writes of killed servers, since both expire only after minutes.
Seeds 1, 31, 32 and 33 passed, with 9 verified erasures, 40 such objects that were deleted, and 86 killed servers.
