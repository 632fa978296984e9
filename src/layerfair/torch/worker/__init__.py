"""Compute stand-in updates for absent members. See docs/stand-ins.md."""
