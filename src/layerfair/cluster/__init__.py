"""Provisioning, supervision of the metadata backend, etcd membership and local clusters."""
