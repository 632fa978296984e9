"""What the operator's commands do on the operator's machine: requests, kits and backups."""
