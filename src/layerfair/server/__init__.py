"""The processes of one server: HTTP workers, and the control process that supervises them."""
