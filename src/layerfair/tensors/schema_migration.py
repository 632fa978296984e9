"""Give the buffers of a schema from before 0.4.0 their own layers, by which they are bounded.

Stored schemas do not change, because the deployment's identity has the digest of the first one.
"""

import re
from collections import defaultdict
from dataclasses import replace

from layerfair.tensors.grouping import get_buffer_layer_name
from layerfair.tensors.schema import Layer, ModelSchema
from layerfair.tensors.tiles import find_aligned_names

_COMBINED_LAYER_NAMES = ("(float buffers)", "(integer buffers)")
_STATISTIC_PATTERN = re.compile(r"[._/](mean|var|variance)(:\d+)?$")


def split_buffer_layers(schema: ModelSchema) -> ModelSchema:
    """Keep the indexes of all other layers, and the tiling, which is that of stored updates."""
    layers, aligned_names = list(schema.layers), find_aligned_names(schema)
    for index, layer in enumerate(schema.layers):
        if not (layer.is_buffer and layer.name in _COMBINED_LAYER_NAMES):
            continue
        names_by_layer = defaultdict(list)
        for name in layer.tensor_names:
            own_layer_name = get_buffer_layer_name(name, bool(_STATISTIC_PATTERN.search(name)))
            names_by_layer[layer.name if name in aligned_names else own_layer_name].append(name)
        layers[index], *others = (
            Layer(key, tuple(names), sum(schema.tensor_by_name[n].size for n in names), True)
            for key, names in names_by_layer.items()
        )
        layers += others
    index_by_name = {name: i for i, layer in enumerate(layers) for name in layer.tensor_names}
    tensors = (replace(tensor, layer_index=index_by_name[tensor.name]) for tensor in schema.tensors)
    return replace(schema, tensors=tuple(tensors), layers=tuple(layers))
