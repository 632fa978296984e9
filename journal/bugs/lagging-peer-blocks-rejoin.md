# A peer that is cut off from the majority blocks a rejoin

Open.

- **Found by:** a model tester of the core.
- **Symptom:** Of five servers, one had an empty disk, and another reached only that one. The empty server added a new etcd member every 5 s,
  and never started it. The other three continued, and nothing was lost.
- **Cause:** A rejoin waits until every reachable etcd member lists the new ID. The one that is cut off never does.
- **Why it is open:** A starting etcd takes its ID from the first member that answers, and refuses a member list that omits one. Ignoring the
  lagging member could therefore start the old ID on an empty disk, which could vote and lose a write. A fix must keep etcd from reaching
  that member during its start. It was not attempted, since a delayed repair is the lesser failure.
- **Test:** the expected failure `test_server_rejoins_despite_a_peer_with_an_old_member_list` in `tests/supervisor/test_partial_partitions.py`,
  where an HTTPS server with the old member list stands for that peer.
