"""Array fields of JSON messages. Base64 is 2 to 4 times smaller than decimal text, and faster."""

from base64 import b64decode, b64encode
from typing import Annotated, Any

import numpy as np
from numpy.typing import DTypeLike, NDArray
from pydantic import PlainSerializer, PlainValidator

_SERIALIZER = PlainSerializer(
    lambda array: (array.shape, b64encode(array.tobytes()).decode()), tuple[tuple[int, ...], str]
)


def _create_validator(dtype: DTypeLike) -> PlainValidator:
    def decode_array(encoded: tuple[list[int], str]) -> NDArray[Any]:
        shape, text = encoded
        return np.frombuffer(b64decode(text), dtype).reshape(shape)

    return PlainValidator(decode_array)


JsonFloat32Array = Annotated[NDArray[np.float32], _create_validator(np.float32), _SERIALIZER]
JsonInt32Array = Annotated[NDArray[np.int32], _create_validator(np.int32), _SERIALIZER]
JsonFloat64Array = Annotated[NDArray[np.float64], _create_validator(np.float64), _SERIALIZER]
