"""The round state machine (open, closed, published, committed), its records and reports."""
