# A replacement removed a running server's etcd member, and the quorum never returned

- **Found by:** a model tester of the operator's tools, in two ways.
- **Symptom:** One machine of three was lost and replaced. The new machine removed a running server's member, which left one running
  voter and the dead one. Only a restore remained. Either another server had earlier changed its address and kept its disk, or
  `etcd_peer_port` had been set on the machines and not in `deployment/`.
- **Cause:** A rejoin took the first voter whose URL belonged to no server for its predecessor's. A member that resumed at a new
  address kept its old URL in etcd, and a new machine with wrong ports recognized no URL at all.
- **Fix:** A member belongs to the server whose name it has published, which precedes any promotion. Only a member that never started
  is identified by its URL. A voter corrects its own URL when it reaches a quorum. A rejoin changes nothing while a running peer reports
  another peer URL than the rejoining server expects, and its log and `/readyz` name both. It reads the members before the committed
  addresses, so that a paused machine cannot take its successor's member for its own.
- **Failed attempt:** Waiting before any step while another server's old member has the new machine's URL. In the simulation,
  servers that reused each other's addresses then waited for ever.
- **Cost:** A server with an empty disk waits until a wrong `host` or `etcd_peer_port` of a peer is corrected, even if it is an alias.
  Reports between supervisors have a new field, `etcd_peer_url`. A server of an earlier release neither sends it nor corrects its URL.
- **Test:** `tests/supervisor/test_changed_peer_urls.py`, and `test_rejoin_interleavings.py`, which now also keeps disks, reuses
  addresses and checks whose member each removal names.
