"""The round state machine, open -> closed -> published -> committed, and its coordinator."""
