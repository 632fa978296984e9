"""Restoring the global generators after a comparison must not repeat another thread's noise."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from support.torch_models import torch

from layerfair.client.random_state import preserve_random_state

each_generator = pytest.mark.parametrize(
    "draw_number",
    [random.random, np.random.rand, lambda: torch.rand((), dtype=torch.float64).item()],
    ids=["python", "numpy", "torch"],
)


@each_generator
def test_noise_that_a_thread_draws_during_a_comparison_is_not_drawn_again(draw_number):
    draws = []
    with ThreadPoolExecutor(1) as executor:
        for _ in range(2):
            with preserve_random_state():
                draws.append(executor.submit(draw_number).result())
            draws.append(executor.submit(draw_number).result())
    assert len(set(draws)) == 4


@each_generator
def test_the_evaluations_of_a_comparison_draw_different_noise(draw_number):
    with preserve_random_state():
        release_noise = draw_number()
    with preserve_random_state():
        assert draw_number() != release_noise
