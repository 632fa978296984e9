"""The rule for update IDs, which the client and the server both apply."""

MAX_UPDATE_ID_LENGTH = 128
UPDATE_ID_RULE = f"1 to {MAX_UPDATE_ID_LENGTH} printable characters other than '.' and '..'"


def is_valid_update_id(update_id: object) -> bool:
    return (
        isinstance(update_id, str)
        and 1 <= len(update_id) <= MAX_UPDATE_ID_LENGTH
        and update_id.isprintable()
        and update_id not in (".", "..")
    )
