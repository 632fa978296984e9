"""The etcd executables that `scripts/test` installs, for tests that depend on the version."""

import shutil

import pytest

NEWER_ETCD = "etcd-3.5"
LATEST_ETCD = "etcd-latest"

requires_newer_etcd = pytest.mark.skipif(
    not shutil.which(NEWER_ETCD), reason=f"{NEWER_ETCD} is not on PATH"
)
parametrize_etcd = pytest.mark.parametrize(
    "etcd_executable", ["etcd", pytest.param(NEWER_ETCD, marks=requires_newer_etcd)]
)
