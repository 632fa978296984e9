"""Give the buffers of a schema from before 0.4.0 their own layers, by which they are bounded.

Stored schemas do not change, because the deployment's identity has the digest of the first one.
"""

import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace

from layerfair.tensors.grouping import get_buffer_layer_name
from layerfair.tensors.schema import Layer, ModelSchema
from layerfair.tensors.tiles import SUBLAYER_SEPARATOR, find_aligned_names

_COMBINED_LAYER_NAMES = ("(float buffers)", "(integer buffers)")
_STATISTIC_PATTERN = re.compile(r"[._/](mean|var|variance)(:\d+)?$")


def split_buffer_layers(schema: ModelSchema) -> ModelSchema:
    """Keep the indexes of all other layers, and the tiling, which is that of stored updates."""
    aligned_names = find_aligned_names(schema)
    # Update records of 0.4.0 hold the layer indexes that this first split gives.
    schema = _split_combined_layers(
        schema, lambda layer, name: layer if name in aligned_names else _get_own_layer_name(name)
    )
    return _split_combined_layers(
        schema, lambda layer, name: layer + SUBLAYER_SEPARATOR + _get_own_layer_name(name)
    )


def _get_own_layer_name(tensor_name: str) -> str:
    return get_buffer_layer_name(tensor_name, bool(_STATISTIC_PATTERN.search(tensor_name)))


def _split_combined_layers(
    schema: ModelSchema, get_layer_name: Callable[[str, str], str]
) -> ModelSchema:
    """`get_layer_name` receives the names of a combined layer and of one of its tensors."""
    layers = list(schema.layers)
    for index, layer in enumerate(schema.layers):
        if not (layer.is_buffer and layer.name in _COMBINED_LAYER_NAMES):
            continue
        names_by_layer = defaultdict(list)
        for name in layer.tensor_names:
            names_by_layer[get_layer_name(layer.name, name)].append(name)
        layers[index], *others = (
            Layer(key, tuple(names), sum(schema.tensor_by_name[n].size for n in names), True)
            for key, names in names_by_layer.items()
        )
        layers += others
    index_by_name = {name: i for i, layer in enumerate(layers) for name in layer.tensor_names}
    tensors = (replace(tensor, layer_index=index_by_name[tensor.name]) for tensor in schema.tensors)
    return replace(schema, tensors=tuple(tensors), layers=tuple(layers))
