# A restore took running servers for stopped if `HTTPS_PROXY` could not reach them

- **Found by:** a review of the [fix for proxies](restore-ignores-https-proxy.md), which caused it.
- **Symptom:** With a proxy that was down, `backup restore` succeeded without `--seal-running` while the old server ran. A proxy that reaches only the internet has the same effect.
  Activating a restore and replacing a single server use the same probe.
- **Cause:** The probe and the seal order used only the proxy, and its failure counted as the server's.
- **Fix:** Both connect directly if the proxy gives no answer from the server.
- **Cost:** One more timeout for a stopped server, where a firewall drops direct connections.
- **Test:** `test_restore_finds_and_seals_running_servers_that_https_proxy_cannot_reach`.
