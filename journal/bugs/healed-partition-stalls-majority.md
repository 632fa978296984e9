# With etcd 3.5, a server stayed out long after a partition had healed

- **Found by:** a model tester of several sites.
- **Symptom:** One of three servers was cut off for 65 s. Five seconds after the links had returned, another was killed. Two rounds took 35-39 s.
- **Cause:** The Raft streams of 3.5 have no read timeout, and waited for TCP's next retransmission, about 102 s after the cut.
- **Fix, cost and test:** Those of [dropped connections](dropped-raft-connections-stop-cluster.md). The streams are reset during the partition,
  and etcd dials until the link returns.
