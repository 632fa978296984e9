"""Compare the programs of model files, without PyTorch and without running them."""

import json

from layerfair.errors import InvalidModelError
from layerfair.protocol.stand_in_tasks import decode_program_fields


def normalize_program(text: str) -> str:
    """Return a form without the rates of dropout, which has no effect in evaluation mode."""
    try:
        fields = decode_program_fields(text)
        for name, args, _ in fields["operations"].values():
            if "dropout" in name and args[2:] == [False]:
                args[1] = 0
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise InvalidModelError(f"the model's program is malformed: {error!r}") from error
    return json.dumps(fields)
