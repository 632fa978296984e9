"""Headers of `GET /readyz`."""

# Such a server stays ready, since it may be the only one. A request that stalls there leaves it.
DISK_FAILING_HEADER = "Layerfair-Disk-Failing"
