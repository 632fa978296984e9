"""The definitions that clients and servers share."""
