"""Headers with which a server that is ready sends members to the others."""

# Such a server stays ready, since it may be the only one. A request that stalls there leaves it.
DISK_FAILING_HEADER = "Layerfair-Disk-Failing"
# Its CPU, disk or links are slow. A client sends its next requests to another server if it can.
SLOW_HEADER = "Layerfair-Slow"
