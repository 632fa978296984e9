"""Provisioning, supervision of the metadata backend, etcd membership and local clusters."""

from layerfair.cluster.stores import open_metadata_store
from layerfair.cluster.supervisor import supervise_metadata

__all__ = ["open_metadata_store", "supervise_metadata"]
