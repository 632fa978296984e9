"""Constants that make small federations and layers use sketched Gram matrices."""

FORCED_SKETCHES = {
    "tensors.sketches._MIN_ROW_COUNT": 0,
    "tensors.sketches._MIN_COMPRESSION": 2,
    "tensors.sketches._MIN_LAYER_WIDTH": 512,
    "tensors.sketches._MIN_PIECE_WIDTH": 1,
}
