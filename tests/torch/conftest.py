import pytest


@pytest.fixture(params=["small", "large"])
def tensor_size_class(request, monkeypatch):
    """Also run a test with the recorder's snapshots and base file, which large tensors get."""
    if request.param == "large":
        for name in ("checksums", "recorded_update", "write_detector"):
            monkeypatch.setattr(f"layerfair.torch.{name}.MIN_LARGE_BYTES", 1)
