import pytest


@pytest.fixture(params=["small", "large"])
def tensor_size_class(request, monkeypatch):
    """Also run a test with the base file of `record_update`, which large tensors get."""
    if request.param == "large":
        monkeypatch.setattr("layerfair.torch.recorded_update.MIN_LARGE_BYTES", 1)
