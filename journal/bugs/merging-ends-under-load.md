# Merging of metadata requests ended when it was needed most

With 2,000 live members, a publication wakes 2,000 long polls and evaluations at once. The merging server then took longer than the
1.5 s timeout, so every HTTP worker sent its requests directly, for a backoff that doubled up to 64 s. The direct requests overloaded etcd,
which caused further timeouts and changes of the coordinator. A status batch of a few new callers had over 32 keys, and was never merged.

The timeout now counts from the connection's latest reply, and a connection that was useful does not lengthen the backoff. A worker combines
its simultaneous reads, of up to 192 keys. Measurements: [target-load.md](../target-load.md). Tests: `tests/metadata/test_forwarded_requests.py`.
