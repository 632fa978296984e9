"""Changes in the servers' files are audited when they take effect."""

from support.cluster import edit_file, restart_server, wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi

from layerfair.rounds import keys


def test_renewal_replacement_and_configured_settings_are_audited_once(cluster):
    def wait_for_entry(count):
        wait_until(lambda: len(admin.get_json("/v1/admin/audit")["entries"]) >= count)
        (entry,) = admin.get_json("/v1/admin/audit")["entries"][count - 1 :]
        return entry["action"], entry["details"]

    admin, (server,) = RawApi(cluster.admin_kit), cluster.servers
    wait_until(lambda: read_metadata(cluster).list(keys.CERTIFICATES))
    restart_server(server)
    run_command(None, "cluster", "renew-certificates", "--directory", cluster.directory)
    assert wait_for_entry(1)[0] == "server.renew"

    server.stop()
    run_command(
        None, "cluster", "replace", "server-1", "--directory", cluster.directory, "--timeout=0"
    )
    cluster.start()
    action, details = wait_for_entry(2)
    assert (action, details["name"], details["after"]["generation"]) == (
        "server.replace",
        "server-1",
        1,
    )

    path = server.config.directory / "layerfair.toml"
    with edit_file(path, lambda document: document["rounds"].update(report_visibility="named")):
        restart_server(server)
        assert wait_for_entry(3) == (
            "settings.configure",
            {"before": {"report_visibility": "anonymous"}, "after": {"report_visibility": "named"}},
        )
