# A server that kept its disk at a new address never received a snapshot

- **Found by:** a model tester of the fix of [replacement-removes-running-member](replacement-removes-running-member.md).
- **Symptom:** After an absence of 11,000 Raft entries, a server started at a new address while another was down. The two running
  servers had no quorum. When the third returned, the first still never answered.
- **Cause:** A leader sends a snapshot to the URL in the member list. The server corrected that URL only through its own member, which
  needed the snapshot first.
- **Fix:** While its member is unverified, a voter announces its address and corrects its URL through a peer, every 5 s until that succeeds.
- **Open:** Until the other servers have a majority, there is no quorum. etcd changes a URL only by a committed entry, the lagging
  member cannot acknowledge one before the snapshot, and etcd's transport sends snapshots to no other URL. A replacement is
  [documented](../../docs/deployment.md#replace-a-machine) to need that majority.
- **Not built:** A proxy in the leader's supervisor, which etcd would use for the old URL. The new machine's certificate lacks the old name.
  Appending the peers' committed entries to the lagging log. It would change that member's term and entries outside Raft, and reach back only 64 MB while the others confirm requests.
- **Cost:** None.
- **Test:** `tests/supervisor/test_changed_peer_urls.py`. `test_lagging_server_at_a_new_address_completes_a_majority` is expected to fail.
