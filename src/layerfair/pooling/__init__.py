"""Pool the summaries of members' tables, and limit what a result discloses. It does no I/O."""
