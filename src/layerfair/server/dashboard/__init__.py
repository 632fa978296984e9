"""The dashboard: static files that read the HTTP API with the credential that the user enters."""

from layerfair.server.dashboard.assets import routes

__all__ = ["routes"]
