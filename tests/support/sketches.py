"""Constants that make small federations and layers use sketched Gram matrices."""

from support.injection import Injector

FORCED_SKETCHES = {
    "tensors.sketches._MIN_ROW_COUNT": 0,
    "tensors.sketches._MIN_COMPRESSION": 2,
    "tensors.sketches._MIN_LAYER_WIDTH": 512,
    "tensors.sketches._MIN_PIECE_WIDTH": 1,
    "aggregation.passes.increments._MIN_ROW_COUNT": 0,
    "aggregation.passes.increments._MAX_ROW_FRACTION": 1,
}


def force_sketches(directory, monkeypatch, other_constants=None):
    """Override the constants in this process, and in the servers that it starts later."""
    constants = FORCED_SKETCHES | (other_constants or {})
    Injector(directory, monkeypatch, constants=constants)
    for name, value in constants.items():
        monkeypatch.setattr(f"layerfair.{name}", value)
