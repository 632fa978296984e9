"""Provisioning of deployment directories, and clusters on one machine."""
