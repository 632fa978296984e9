# A peer that is cut off from the majority blocks a rejoin

- **Found by:** a model tester of the core.
- **Symptom:** Of five servers, one had an empty disk, and another reached only that one. The empty server added a new etcd member every 5 s,
  and never started it. The other three continued, and nothing was lost.
- **Cause:** A rejoin waits until every reachable etcd member lists the new ID. The one that is cut off never does.
- **Why it waited:** A starting etcd takes its ID from the first member that answers. Ignoring the lagging member could therefore start the
  old ID on an empty disk, which could vote and lose a write.
- **Fix:** The supervisor writes the new member's empty Raft log itself, with the ID from the reply to its own request. etcd then asks no peer,
  and learns the members from the leader, as after a crash just after its join. The wait is deleted.
- **Cost:** The supervisor writes three records of etcd's log format, which it already read. The format is the same in the source of 3.4 to 3.7.
- **Test:** `test_server_rejoins_despite_a_peer_with_an_old_member_list` in `tests/supervisor/test_partial_partitions.py`,
  where an HTTPS server with the old member list stands for that peer.
