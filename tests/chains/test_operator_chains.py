"""Chains of replacements, moves, restores, upgrades and renewals. See CONTRIBUTING.md."""

import os

import pytest
from chains.chain import Chain
from chains.model_chain import ModelChain

FIRST_SEED, _, LAST_SEED = os.environ.get("LAYERFAIR_CHAIN_SEEDS", "1").partition("-")
STEP_COUNT = int(os.environ.get("LAYERFAIR_CHAIN_STEP_COUNT", "4"))


@pytest.mark.timeout(600 * STEP_COUNT)
@pytest.mark.parametrize("seed", range(int(FIRST_SEED), int(LAST_SEED or FIRST_SEED) + 1))
def test_chain_loses_only_what_followed_a_restored_backup(tmp_path, seed):
    with Chain(tmp_path, seed, "0.3.0" if seed % 2 else None) as chain:
        chain.run_steps(STEP_COUNT)
    print(f"counts of seed {seed}: {dict(chain.counts)}")


@pytest.mark.timeout(600 * STEP_COUNT)
@pytest.mark.parametrize("seed", range(int(FIRST_SEED), int(LAST_SEED or FIRST_SEED) + 1))
def test_erasures_finish_and_change_nothing_else(tmp_path, seed):
    """Fourteen steps contain each operation once or twice."""
    with ModelChain(tmp_path, seed) as chain:
        chain.run_steps(7 * STEP_COUNT // 2)
    print(f"counts of seed {seed}: {dict(chain.counts)}")
