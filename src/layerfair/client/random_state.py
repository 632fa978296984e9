"""Run a member's code without advancing the process's global random number generators."""

import hashlib
import itertools
import pickle
import random
import secrets
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import numpy as np

_block_numbers = itertools.count()


def _derive_seed(state: object, block_number: int) -> int:
    return int.from_bytes(hashlib.sha256(pickle.dumps((state, block_number))).digest()[:8])


@contextmanager
def preserve_random_state(*, is_secret: bool = False) -> Iterator[None]:
    """Restore the generators of Python, NumPy and, if it is imported, PyTorch.

    Inside the block, they are seeded with hashes of their states and of the block's number.
    Otherwise, noise that any thread draws there would be drawn again after it or in the next block,
    and would cancel in the difference of two results. With `is_secret`, the number is random,
    because others may know the states: a Hugging Face Trainer always sets the seed.
    """
    number = secrets.randbits(128) if is_secret else next(_block_numbers)
    with ExitStack() as stack:
        stack.callback(random.setstate, python_state := random.getstate())
        random.seed(_derive_seed(python_state, number))
        stack.callback(np.random.set_state, numpy_state := np.random.get_state())
        np.random.seed(divmod(_derive_seed(numpy_state, number), 2**32))
        if torch := sys.modules.get("torch"):
            stack.callback(torch.set_rng_state, cpu_state := torch.get_rng_state())
            torch.default_generator.manual_seed(_derive_seed(cpu_state.tolist(), number))
            if torch.cuda.is_initialized():
                stack.callback(torch.cuda.set_rng_state, cuda_state := torch.cuda.get_rng_state())
                torch.cuda.manual_seed(_derive_seed(cuda_state.tolist(), number))
        yield
