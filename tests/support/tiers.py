"""The `--tier` option. Each tier includes the previous one (see journal/test-tiers.md)."""

import sys

import pytest

TIERS = ("fast", "cluster", "all")
# Fault injection, and the code and data of earlier releases.
_LAST_TIER_DIRECTORIES = {"chains", "crashes", "faults", "planted", "supervisor", "upgrade"}
_PROCESS_EVENTS = {"subprocess.Popen", "os.fork", "os.posix_spawn"}


class TierFilter:
    """Deselects `slow` tests, and skips a test of a later tier when it starts its first process.

    Most files mix both kinds of test, so markers on cluster tests would soon be outdated.
    """

    def __init__(self, tier):
        self._tier = tier
        self._is_process_allowed = True
        sys.addaudithook(self._skip_on_process_start)

    def _skip_on_process_start(self, event, _arguments):
        if event in _PROCESS_EVENTS and not self._is_process_allowed:
            pytest.skip(f"starts a process, which --tier={self._tier} excludes here")

    def pytest_collection_modifyitems(self, config, items):
        config.hook.pytest_deselected(items=[i for i in items if i.get_closest_marker("slow")])
        items[:] = [item for item in items if not item.get_closest_marker("slow")]

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item):
        self._is_process_allowed = (
            self._tier == "cluster" and item.path.parent.name not in _LAST_TIER_DIRECTORIES
        )

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_teardown(self):
        self._is_process_allowed = True
