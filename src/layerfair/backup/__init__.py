"""The backup format, the snapshot that a backup copies, and loading a backup."""
