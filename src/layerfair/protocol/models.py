"""The names of a deployment's models, and the paths that address them."""

import re

from layerfair.errors import ConfigurationError

DEFAULT_MODEL = "default"
"""The model of `layerfair init`. A path or a command without a model name addresses it."""
MODELS_PATH = "/v1/models"
COMPARISON_PATH = "/v1/comparison"
MODEL_NAME_PATTERN = r"[a-z][a-z0-9-]{0,31}"
OPTIONS_HEADER = "Layerfair-Model-Options"
OPTIONS_SIZE_HEADER = "Layerfair-Model-Options-Size"
_MODEL_PREFIX = re.compile(rf"^{MODELS_PATH}/[^/]+/")


def check_model_name(name: str) -> str:
    if not isinstance(name, str) or not re.fullmatch(MODEL_NAME_PATTERN, name):
        raise ConfigurationError(
            "a model name has 1 to 32 lowercase letters, digits or hyphens, and starts with a "
            f"letter; received {name!r:.80}"
        )
    return name


def add_model_prefix(path: str, model_name: str) -> str:
    """Return the path that addresses `model_name` as `path` addresses the default model."""
    if model_name == DEFAULT_MODEL or not path.startswith("/v1/") or path.startswith(MODELS_PATH):
        return path
    return f"{MODELS_PATH}/{model_name}{path.removeprefix('/v1')}"


def remove_model_prefix(path: str) -> str:
    return _MODEL_PREFIX.sub("/v1/", path)
