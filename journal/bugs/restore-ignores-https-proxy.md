# A restore ignored `HTTPS_PROXY` when it looked for the old servers and sealed them

- **Found by:** a review of the operator's commands.
- **Symptom:** No request of `backup restore`, with or without `--seal-running`, passed the proxy. Where only the proxy reaches the servers, running ones would count as stopped.
- **Cause:** The probe and the seal order opened their own connections.
- **Fix:** Both use the proxy that the client selects. A timeout before the proxy's tunnel exists does not count as a paused server. The new servers still send their orders directly.
- **Test:** `test_restore_finds_and_seals_running_servers_through_https_proxy`.
