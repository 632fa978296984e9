"""The case in journal/bugs/unused-copies-form-second-cluster.md."""

from support.cluster import copy_deployment, start_cluster
from support.known_issues import check_promise, mark_known_issue
from support.members import EVALUATION, perturb_weights

from layerfair import Client
from layerfair.cluster.local import LocalCluster, stop_servers

TIMEOUT_SECONDS = 120


@mark_known_issue("unused copies of the server directories look like a deployment's first start")
def test_unused_copies_of_server_directories_serve_no_older_version(tmp_path):
    original = start_cluster(tmp_path / "original", server_count=3)
    deployment_copy = copy_deployment(original, tmp_path / "copy")
    with original:
        with Client(original.member_kits["member-001"]) as client:
            model = client.fetch_model()
            client.submit_update(model, perturb_weights(model), EVALUATION)
            last_version = client.fetch_model(model.version, TIMEOUT_SECONDS).version
        stop_servers(original.servers)  # The copy uses their ports, which stay reserved.
        with (
            LocalCluster(deployment_copy, ()) as copy,
            Client(copy.member_kits["member-001"]) as client,
        ):
            version = client.fetch_model().version
    check_promise(version >= last_version, f"version {version} follows version {last_version}")
