"""A real nginx as a TLS-terminating reverse proxy in front of a test's own server."""

import shutil
import socket
import subprocess
from contextlib import contextmanager

import pytest
from support.cluster import wait_until

_CONFIGURATION = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    access_log access.log;
    client_body_temp_path body;
    proxy_temp_path proxy;
    fastcgi_temp_path unused;
    uwsgi_temp_path unused;
    scgi_temp_path unused;
    server {{
        listen 127.0.0.1:{port} ssl;
        ssl_certificate {certificate_path};
        ssl_certificate_key {certificate_path};
        location / {{ return 404; }}
        {locations}
    }}
}}
"""


@contextmanager
def run_nginx(directory, certificate_path, upstream_url, directives_by_prefix):
    """Yield nginx's URL. Each path prefix forwards to `upstream_url` with its own directives."""
    if not (executable := shutil.which("nginx")):
        pytest.skip("nginx is not installed")
    locations = "\n".join(
        f"location /{prefix}/ {{ proxy_pass {upstream_url}/; {directives} }}"
        for prefix, directives in directives_by_prefix.items()
    )
    # Bound but not listening: nginx can bind the port too, and no other process is assigned it.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        (directory / "nginx.conf").write_text(
            _CONFIGURATION.format(port=port, certificate_path=certificate_path, locations=locations)
        )
        command = [executable, "-p", directory, "-c", "nginx.conf", "-e", "error.log"]
        with subprocess.Popen(command) as process:
            try:
                wait_until((directory / "nginx.pid").exists)
                yield f"https://127.0.0.1:{port}"
            finally:
                process.kill()
