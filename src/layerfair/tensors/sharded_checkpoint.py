"""The index of a sharded checkpoint, as Hugging Face's libraries write it."""

import json
import re
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

_INDEX_SUFFIX = ".safetensors.index.json"


def read_shard_index(index_path: Path) -> dict[Path, set[str]]:
    """Return the names of the tensors in each shard."""
    index = json.loads(index_path.read_bytes())
    weight_map = index.get("weight_map") if isinstance(index, dict) else None
    if not isinstance(weight_map, dict) or set(map(type, weight_map.values())) != {str}:
        raise ValueError("expected an index whose weight_map maps tensor names to file names")
    names_by_shard = defaultdict(set)
    for tensor_name, file_name in weight_map.items():
        names_by_shard[index_path.parent / file_name].add(tensor_name)
    return dict(names_by_shard)


def find_shard_index(model_path: Path) -> Path | None:
    """Return the path of the index, which may be missing, if `model_path` is one of many shards."""
    for index_path in model_path.parent.glob("*.safetensors.index*.json"):
        with suppress(OSError, ValueError):  # It may belong to another model.
            shard_paths = read_shard_index(index_path)
            if model_path in shard_paths and len(shard_paths) > 1:
                return index_path
    match = re.fullmatch(r"(.*)-\d+-of-(\d+)(\.\w+)?\.safetensors", model_path.name)
    return model_path.with_name(match[1] + _INDEX_SUFFIX) if match and int(match[2]) > 1 else None
