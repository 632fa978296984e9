"""A weight that is a transposed view of another is refused, unless it never changes."""

import pytest

from layerfair.errors import InvalidModelError

torch = pytest.importorskip("torch")
adapter = pytest.importorskip("layerfair.torch")


def test_transposed_tie_is_refused_even_if_the_matrix_is_symmetric(tmp_path):
    model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 4))
    torch.nn.init.eye_(model[0].weight)
    model[1].weight = torch.nn.Parameter(model[0].weight.t())
    with pytest.raises(InvalidModelError, match="different strides"):
        adapter.save_initial_model(model, tmp_path / "model")
    adapter.save_initial_model(model, tmp_path / "model", frozen=["*.weight"])
