# Rejoining etcd without shrinking the quorum

## Problem

A server with a lost disk must get a new etcd member. Removing its old member lowers the voter
count. With 5 servers and two removed, 3 voters commit on 2 machines, and losing those two (a
minority) loses an acknowledged write. The rest of the server assumes that every result is on f + 1
machines.

With N - 1 voters the quorum is still at least f + 1, for odd and even N. So the requirement is:
never two voters missing.

## Options

| Option | Outcome |
|---|---|
| Remove every lost member first, as etcd's strict reconfiguration check demands; have each commit wait until f + 1 members report its revision | Not built. It adds a round of requests to every read and commit for a rare state. |
| Add and promote the new member before removing the old | Not built. With 6 voters the quorum is 4; if the new member then dies while one other server is down, two failed servers stop a cluster of five. |
| Remove, then add directly as a voter | Not built. Safe under Raft, but the member could vote before it has caught up. |
| One rejoin at a time under a lock that expires | Unsafe. etcd cannot make a removal conditional, so a holder that was paused sends its removal after the next holder's. Simulated by letting a successor skip a stalled server's pending removal: the voter count fell to 0 of 3, 1 of 4, 1 of 5 and 5 of 9. |
| Announce each removal by compare-and-swap; whoever comes next completes it, then restores the missing voter with a placeholder | Chosen. In the same simulation (150 seeds for each of 3, 4, 5 and 9 servers, any request arbitrarily late) the count never fell below N - 1. |

Member IDs are never reused, so once a successor has completed a removal, the late original does
nothing. Timeouts then only decide who goes next.

## Found on the way

- Removing a stalled *learner* looked harmless, but its owner may promote it just before the removal
  arrives. It needs the same announcement.
- A joining etcd does not use the ID that `member add` returned. It takes the ID listed for its URL
  by the first peer that answers, and a lagging peer lists the old one. The supervisor waits until
  every reachable peer lists the new ID, and checks the ID before promotion.
- The stall timer first restarted at every announcement. A server that loops (a full disk) would
  then block the others for ever, so it now restarts only when the announcer changes.
- `member list` is a local read in etcd 3.4. A linearizable read on the same member comes first.
- Rejoining is slow beside a paused peer: 16 to 34 s against 1 to 3 s. The steps match etcd's
  start-up requests to each member, which wait 10 s for a TLS handshake. Left alone: the cluster
  serves meanwhile, and the member list passed to etcd cannot omit a member.
- With 35 MB of metadata, 3 of 6 rejoins took about 8 s and the others 1 to 2 s. Probably the new
  member's start-up entry arrives inside the snapshot and etcd waits out its 7 s request timeout;
  not confirmed.

## Evidence

`tests/supervisor/test_metadata_faults.py` with `LAYERFAIR_FAULT_COUNT=100`: 200 faults (40 each of
kill, pause, empty disk, old disk and interrupted rejoin) on 3 and 5 servers, 33,929 acknowledged
compare-and-swap writes, no stale read, fork or double win.

## The procedure

At start-up:

| Disk | Action |
|---|---|
| Empty, and [activated](activation.md) | Founds the cluster, unless a peer has seen this server run. |
| Empty, or without its Raft log or record | Rejoins. It never founds a cluster. |
| Older than any reachable peer's record of it | Rejoins. |
| Intact, and the others have a quorum | Commits one write through them, checks that it is still a member, and resumes. |
| Intact, and the others have no quorum | Waits until f + 1 servers with disks are present, itself included, then up to 2 s for the rest, checks against all of them, and resumes. |
| etcd exits three times in a row, reporting damaged files | Rejoins, if the others have a quorum and the disk is not full. |
| etcd exits for any other reason | Keeps the disk and the member, logs etcd's error, and retries. To force a rejoin, stop the server and empty its data directory. |

To rejoin:

1. Move the old state to `metadata.discarded` in the data directory. It is deleted after step 4.
2. Through another server, announce the removal of the old member, which has this server's name, and remove it.
3. Add a learner with a new ID, which neither votes nor answers, and let it catch up. If that takes
   over 45 s, start again with twice the limit, provided that the others have a quorum.
4. Promote it to voter.

Servers rejoin one at a time, so there are never fewer than N - 1 voters. If one is unreachable for
5 s in the middle, or takes over 300 s, the next first adds a placeholder voter for it. A voter is
never removed merely because it is unreachable.
