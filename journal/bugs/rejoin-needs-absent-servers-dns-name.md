# A rejoin waited for the DNS name of an absent server

- **Found by:** a model tester of other environments.
- **Symptom:** Of five servers, one was lost with its DNS record, and another had an empty disk. That one rejoined after 40 s on etcd 3.4.23,
  and not in 120 s on 3.4.16.
- **Cause:** A joining etcd resolves the URL of every member, to match its flags with a peer's member list.
- **Fix and cost:** Those of [a rejoin beside a lagging peer](lagging-peer-blocks-rejoin.md). etcd starts from a prepared log, and matches no list.
  A replacement joins in the same way.
- **Test:** `tests/supervisor/test_stalled_rejoin.py::test_rejoin_needs_no_name_of_an_absent_member`.
