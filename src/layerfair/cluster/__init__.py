"""Provisioning, supervision of the metadata backend, etcd membership and local clusters."""

from layerfair.cluster.stores import open_metadata_store

__all__ = ["open_metadata_store"]
