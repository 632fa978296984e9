"""What `three_sites.py` and `slow_server.py` share: a cluster in namespaces, and its members."""
