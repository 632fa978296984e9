"""The request header with which a long poll asks for `100 Continue` while its server is ready."""

# Proxies remove this hop-by-hop header, which protects those that cannot relay interim responses.
INTERIM_HEADER, INTERIM_VALUE = "Keep-Alive", "layerfair-interim"
