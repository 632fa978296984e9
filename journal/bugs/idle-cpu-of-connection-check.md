# An idle server among nine uses more CPU than with 0.5.0

- **Found by:** the [comparison with 0.5.0](../one-machine.md).
- **Cause:** Mostly the check for [dropped Raft connections](dropped-raft-connections-stop-cluster.md). Each second, it duplicates and inspects each of etcd's sockets, and etcd has about 140 descriptors.
  etcd itself also uses less CPU without the check, probably because it then need not dial its idle connections again.
- **Open:** The check stays as it is. It costs about 0.016 cores, and a longer interval would delay the recovery from dropped connections, which must take under 15 s.

Milliseconds of CPU time per second and server, over 25 s. The two clusters of a pair ran at once on the same four cores of a busy machine, once.

| Pair | Version | The main process's children, except etcd | Their other threads | etcd | Total |
|---|---|---|---|---|---|
| 1 | 0.5.0 | 30.2 | 3.9 | 18.7 | 59.8 |
| 1 | 0.6.0 | 38.5 | 10.5 | 25.4 | 82.2 |
| 2 | 0.6.0 | 42.8 | 10.7 | 27.3 | 89.3 |
| 2 | 0.6.0 without the check | 37.9 | 5.3 | 22.4 | 73.1 |
