# Resuming after a reboot while a minority is absent

## Problem

With one of three servers down, one reboot stopped the rounds until an operator ran `--confirm-disk`. A rebooted machine looks like one that was
reverted to a snapshot, and the absent server may hold the writes that it lost.

## What is impossible

C is down, B keeps running, and A reboots. Compare two executions:

1. A crashes at time t, and reboots.
2. At t, A's disk is copied and B is cut off. C returns, and A and C acknowledge a write. C stops, A is reverted to the copy and rebooted, and B's links return.

Both are within the failure model, and A and B end in the same state. So no design has all of these: safety under a revert, progress of A and C without B,
and progress of A and B after A's crash. On five servers, read two servers for each of B and C.

**Committing C's absence does not help.** The proposal was that every later write then needs B. But A and C are a majority, and can commit C's return without B.
Forbidding that gives up the second property: after B is destroyed, C's return would no longer restore service.

Likewise, suppose that A stops while B and C both run, and that it could resume with either. Then it resumes with C, writes, is reverted, and resumes with B.
So the absence must precede the stop. It need not be committed.

## Options

| Option | Outcome |
|---|---|
| A running peer with every write proves the disk | Loses a write in [the enumeration](start-decisions.md#can-a-running-peer-prove-a-rebooted-disk). |
| After a committed absence, every write needs the remaining servers | Not built. It covers crashes, but a majority of intact, running servers would wait for a destroyed one, after any long absence. |
| The same as a lease | Not built. Safety would depend on clocks, and the lease must outlast a reboot, so a majority would wait for minutes. |
| Taking a refused connection as proof that B has ended | Not built. A firewall refuses connections too. |
| A TPM counter, or a witness outside the cluster | Not built. Neither is available everywhere, and a virtual TPM can be part of the snapshot. |
| A gives up the second property only between a clean stop and its next start | Chosen. |
| The operator declares that disks are never reverted | Offered as `assume_disk_never_reverted`. It is off, because it gives up the first property. |

## Design

Each reply to a request for a report has a random token for the requester's session, and the token of its previous session. They exist only in the replying process.
At a clean stop, a server that completes a bare majority stores the tokens of the others in its record, under a new position. It starts etcd again only after one of
these witnesses has answered, and each majority of the other servers includes one. If all witnesses return the stored tokens as the previous ones, no session
came in between, so etcd has not run since that record was written. The Raft log must also reach the last recorded entry.

If an absent voter returns, has a leader and answers the witness, the witness revokes its token, and the reports relay that. The stopped server can then start without a witness.
The enumeration omits this, since it only ends a wait after a token has become invalid.

Such a disk, and one with the setting, count as confirmed, with the waits of a confirmed disk. No request, Raft entry or disk write is added while etcd runs.

## Costs

- Such a stop takes 2 s longer. The delay lets servers that are stopped together drop out as witnesses.
- Between that stop and the next start, the server depends on a witness, even without a reboot. Stop three servers one after another and start the first two: the
  second now waits for the third, or for a file that the operator creates. Before, it did not.
- A revocation is kept only in memory, and a witness whose process has restarted makes none. If that witness is then lost, the stopped server waits.
- Nothing is confirmed if a witness's process restarts meanwhile.

## Results

Seconds from the restart to the end of the next round, with five members, a model of 4,000 values, and every receipt checked. A reboot is SIGTERM, then a new
`/dev/shm` and boot ID. A power loss uses SIGKILL, and drops no unsynced write. Each is one run on an overloaded machine. None needed an operator.

| Servers | Down | Then | Seconds |
|---|---|---|---|
| 3 | 1 | Control: one process is killed and restarted | 7.3 |
| 3 | 1 | One reboots (two runs) | 6.9, 6.8 |
| 3 | 1 | Both others reboot in turn | 8.3, 7.7 |
| 5 | 2 | Control | 9.9 |
| 5 | 2 | One reboots | 7.9 |
| 5 | 1 | Two reboot together | 9.4 |
| 5 | 2 | All three reboot in turn | 7.9, 8.7, 9.1 |
| 3 | 1 | With the setting: one, or both, lose power at the same time | 6.3, 8.3 |
| 5 | 2 | With the setting: one, or all three, lose power at the same time | 7.6, 8.5 |

[The enumeration](start-decisions.md) has the new events `stop` and `loss`, and can revert a disk to its latest stop. No schedule loses a write:

| Servers | Schedule | Symmetry assumed | States |
|---|---|---|---|
| 3 | stop loss partition write loss partition | no | 19,366 |
| 3 | write stop outage partition | no | 84,485 |
| 3 | stop partition write outage partition | no | 167,376 |
| 3 | stop outage confirm partition write outage | yes | 480,915 |
| 5 | stop loss partition write loss partition | yes | 93,861 |

It finds each of five planted bugs: no wait for a witness, a token that stays valid, fewer witnesses, a confirmation by one witness, and skipping the waits of a
confirmed disk. It omits membership changes, so it missed [a witness that is replaced while it still runs](bugs/replaced-witness-confirms-old-disk.md).
On five servers, `stop write outage` was abandoned after ten minutes.

## Wrong guesses

- That a witnessed disk is simply proven. A reverted peer can start because it counts on this unproven disk not to vote, and the two then elect a leader.
- That the stop must send its proof to the witnesses. A delayed copy of that request would restore a used proof. Tokens that the witnesses issue need no request.
- That only a stop of all servers would notice the wait for a witness. `test_copy_of_a_verified_copy_serves_without_its_source` failed: B stopped, C returned, A died, and
  B waited. Hence the revocation. Deriving it from the witness's position would be durable, but a position can advance without a quorum.
- The model's first counterexample was false: it kept the evidence of the stop's position on the disk, and the real one is in `/dev/shm`.
