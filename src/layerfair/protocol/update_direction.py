"""What an update's trainable tensors hold: a scaled gradient sum, or the change in the weights."""

from typing import Literal, get_args

from layerfair.errors import InvalidUpdateError

UpdateDirection = Literal["gradient", "weights"]

DIRECTION_METADATA_KEY = "layerfair.update_direction"


def parse_update_direction(value: object, name: str = "update_direction") -> UpdateDirection:
    directions: tuple[UpdateDirection, ...] = get_args(UpdateDirection)
    for direction in directions:
        if value == direction:
            return direction
    raise InvalidUpdateError(f"{name} must be one of {directions}, received {value!r:.80}")
