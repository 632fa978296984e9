"""The names of the encodings of updates and steps. See docs/encodings.md."""

import base64
import zlib
from collections.abc import Sequence
from typing import Literal

# The limit on an update's decoded values. Its square, summed over 16384 columns, fits in float32.
MAX_DELTA_MAGNITUDE = 1e15
Encoding = Literal["float32", "int8", "int4"]
BIT_COUNTS: dict[Encoding, int] = {"float32": 32, "int8": 8, "int4": 4}
# The fewest bits of a step. A layer gets more if it would otherwise conflict with an update.
StepEncoding = Literal["float32", "int8", "int6", "int5", "int4"]
STEP_BIT_COUNTS: dict[StepEncoding, int] = {
    "float32": 32,
    "int8": 8,
    "int6": 6,
    "int5": 5,
    "int4": 4,
}
DEFAULT_UPLOAD_ENCODING: Encoding = "int4"
DEFAULT_STEP_ENCODING: StepEncoding = "int4"

ENCODING_METADATA_KEY = "layerfair.encoding"
# Maps the name of a tensor that the file omits to that of a tensor with the same bytes.
ALIASES_METADATA_KEY = "layerfair.aliases"
# A JSON array of the tensors that the member keeps local, and whose changes are therefore zeros.
LOCAL_METADATA_KEY = "layerfair.local"
STEP_MEDIA_TYPE = "application/vnd.layerfair.steps"
# In a download of steps: the one of the `held_digest` values to which they apply.
BASE_DIGEST_HEADER = "Layerfair-Base-Digest"
# In a download: for each tensor in name order, whether a compact update quantizes it.
QUANTIZED_HEADER = "Layerfair-Quantized-Tensors"


def get_direction_encoding(step_encoding: StepEncoding) -> Encoding:
    """Return the encoding in which a step's direction is stored as the next round's momentum."""
    return "float32" if step_encoding == "float32" else "int8"


def encode_flags(flags: Sequence[bool]) -> str:
    return base64.b64encode(zlib.compress(bytes(flags))).decode()


def decode_flags(text: str) -> list[bool]:
    return list(map(bool, zlib.decompress(base64.b64decode(text))))
