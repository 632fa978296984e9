"""Releases and candidates in metadata: their records, transactions and reports, with no I/O."""
