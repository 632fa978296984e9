"""The model of `--stand-ins`: a residual MLP, whose file has a program. Imports PyTorch."""

from pathlib import Path

import torch
from torch import nn

from layerfair.torch import save_initial_model
from round_support.workload import Workload


class _ResidualNetwork(nn.Module):
    def forward(self, rows: torch.Tensor) -> torch.Tensor:
        first, *blocks, last = self.children()
        hidden = first(rows)
        for block in blocks:
            hidden = hidden + block(hidden.relu()) / 4
        return last(hidden)


def write_program_model(workload: Workload, path: Path) -> None:
    torch.set_num_threads(1)  # The caller may fork afterwards.
    module, weights = _ResidualNetwork(), workload.generate_initial_weights()
    for name, array in weights.items():
        module.add_module(name.removesuffix(".weight"), nn.Linear(*array.shape[::-1], bias=False))
    module.load_state_dict({name: torch.from_numpy(array) for name, array in weights.items()})
    save_initial_model(module, path, example_inputs=torch.ones(1, workload.shapes[0][1]))
