# A host name diverted the heartbeats to the metadata merger

- **Found by:** A reviewer of the merger process, before any release had it.
- **Symptom:** A control port answered a heartbeat request with 404 if the TLS server name contained `layerfair-metadata`. A server with such a host name would never be up for its peers.
- **Cause:** The control process searched the whole ClientHello for the protocol's name, and the ClientHello also has the host name.
- **Fix:** It searches for the complete ALPN extension, whose header no host name can contain.
- **Test:** `test_host_name_does_not_divert_a_connection_to_the_merger`.
