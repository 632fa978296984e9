"""The metadata transactions of the administrator's actions, each with its audit entry."""
