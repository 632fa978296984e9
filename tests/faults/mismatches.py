"""Starts a server whose configuration differs from that of its deployment."""

from contextlib import ExitStack, contextmanager

from faults.injectors import kill_running_server, wipe_server
from faults.testbed import get_name
from support.cluster import edit_file, wait_until

from layerfair.deployment_identity import IDENTITY_FILE_NAME

_REFUSAL = "does not match its deployment"


def _list_peers(document):
    return [entry for entry in document["servers"] if entry["name"] != document["name"]]


def _omit_peer(document):
    document["servers"].remove(_list_peers(document)[0])


def _rotate_peers(*fields):
    def rotate_values(document):
        peers = _list_peers(document)
        for field in fields:
            values = [peer[field] for peer in peers]
            for peer, value in zip(peers, values[1:] + values[:1], strict=True):
                peer[field] = value

    return rotate_values


def _change_schema(document):
    document["layers"][0]["is_buffer"] = True


# Name -> (file name, function that edits its document, text that the server must log).
_MISMATCHES = {
    "missing_server": ("layerfair.toml", _omit_peer, _REFUSAL),
    "server_order": ("layerfair.toml", _rotate_peers("name", "host", "base_port"), _REFUSAL),
    "peer_addresses": ("layerfair.toml", _rotate_peers("host", "base_port"), "the address that"),
    "schema": ("schema.json", _change_schema, _REFUSAL),
}


@contextmanager
def inject_mismatch(testbed, server, generator):
    """In half of the cases the server has no stored identity, so only its peers can refuse it."""
    name = generator.choice(sorted(_MISMATCHES))
    file_name, edit_document, expected_text = _MISMATCHES[name]
    kill_running_server(server)
    with ExitStack() as stack:
        stack.enter_context(edit_file(server.config.directory / file_name, edit_document))
        if generator.random() < 0.5:
            wipe_server(server)
            identity_path = server.config.directory / IDENTITY_FILE_NAME
            stack.callback(identity_path.write_bytes, identity_path.read_bytes())
            identity_path.unlink()
        log_size = server.log_path.stat().st_size
        server.start()
        wait_until(lambda: expected_text.encode() in server.log_path.read_bytes()[log_size:])
        yield
        assert not server.is_ready(), f"{get_name(server)} is ready with the mismatch {name}"
        server.kill()
    server.start()
