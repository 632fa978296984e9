"""The etcd executables that `scripts/test` installs. It makes `etcd` a link to `NEWER_ETCD`."""

import shutil

import pytest

OLDER_ETCD = "etcd-3.4"
NEWER_ETCD = "etcd-3.5"
LATEST_ETCD = "etcd-latest"

requires_older_etcd = pytest.mark.skipif(
    not shutil.which(OLDER_ETCD), reason=f"{OLDER_ETCD} is not on PATH"
)
requires_newer_etcd = pytest.mark.skipif(
    not shutil.which(NEWER_ETCD), reason=f"{NEWER_ETCD} is not on PATH"
)
parametrize_etcd = pytest.mark.parametrize(
    "etcd_executable", ["etcd", pytest.param(OLDER_ETCD, marks=requires_older_etcd)]
)
