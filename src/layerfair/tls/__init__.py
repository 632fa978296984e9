"""The deployment's certificate authority, and the servers' TLS contexts."""
