"""The elected server's tasks: it closes, publishes, commits and archives rounds (P4)."""
