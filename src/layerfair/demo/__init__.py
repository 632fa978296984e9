"""The demo: simulated members train through real servers, compared with plain averaging."""
