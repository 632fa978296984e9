"""Write the archives in `fixtures/RELEASE/` with the code of a release from 0.1.0 to 0.5.0.

    git archive COMMIT src | tar -x -C DIRECTORY    # `support/released.py` lists the commits.
    PYTHONPATH=DIRECTORY/src python tests/upgrade/write_fixtures.py RELEASE

Each archive holds a deployment whose servers were killed, a backup of it, and `expected.json` with
the release's responses. The keys and credentials in them protect nothing else.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from layerfair import Client, Evaluation, FairAggregator, MemberUpdate
from layerfair.client.outbox import save_update
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings

RELEASE = sys.argv[1]
if IS_FORMAT_1 := RELEASE == "0.1.0":
    from layerfair.administration.backup import create_backup
    from layerfair.administration.session import open_session

    from layerfair.cluster import certificates
else:
    from layerfair.admin.backup import create_backup
    from layerfair.admin.session import open_session
    from layerfair.client.best_versions import keep_version
    from layerfair.client.delta_file import create_delta_file
    from layerfair.tls import certificates

OUTPUT_DIRECTORY = Path(__file__).parent / "fixtures" / RELEASE
MEMBER_IDS = ("regular", "Tromsø/2", "absent", "revoked")
LAST_ROUND_BY_MEMBER = {"absent": 40, "revoked": 20}
RELEASED_VERSIONS = (10, 38)
ROLLBACK_ROUND = 30
ROUND_COUNT = 42
RETRIED_VERSIONS = (0, 35, ROUND_COUNT)
generator = np.random.default_rng(0)


def create_weights():
    return {
        "fc1.weight": generator.standard_normal((16, 12), np.float32),
        "fc1.bias": np.zeros(16, np.float32),
        "norm.running_mean": np.zeros(16, np.float32),
        "norm.running_var": np.ones(16, np.float32),
        "norm.num_batches_tracked": np.array(0, np.int64),
        "fc2.weight": generator.standard_normal((2, 16)).astype(np.float16),
    }


def run_command(admin_kit, *arguments):
    command = [sys.executable, "-m", "layerfair.cli", *arguments, "--kit", admin_kit]
    subprocess.run(command, check=True)


def use_format_2_features(admin_kit, directory):
    """Replace the model by one with a quantized tensor, a declared buffer and a frozen tensor."""
    path = directory / "replacement.safetensors"
    shapes = {"embedding.weight": (64, 64), "input.scale": (12,), "input.projection": (12, 2)}
    save_file(create_weights() | {n: np.ones(s, np.float32) for n, s in shapes.items()}, path)
    for arguments in (
        ["model", "replace", path, "--buffer=input.scale", "--frozen=input.projection"],
        ["member", "settings", "learning_rate=0.5"],
        ["member", "rotate", "absent"],
        ["cluster", "rotate-admin"],
    ):
        run_command(admin_kit, *arguments)
    if RELEASE >= "0.3.0":
        run_command(admin_kit, "credential", "add", "monitor", "--role=metrics")
    path.unlink()


def train_weights(weights):
    return {
        name: np.array(array + 0.01 * (1 + generator.standard_normal(array.shape)), array.dtype)
        if name != "input.projection"
        else array
        for name, array in weights.items()
    }


def create_evaluation(version, member_index):
    error_count = 50 - version + member_index
    matrix = [[60 - error_count, error_count], [0, 40]]
    return Evaluation(1 / (3 + version) + member_index / 100, 1 - error_count / 100, 100, matrix)


def submit_updates(client, model, evaluation):
    """Return the requests. In the first and the last round, one update supersedes another."""
    requests = []
    for prefix in ("superseded", "update") if model.version in (0, ROUND_COUNT) else ("update",):
        update_id, trained = f"{prefix}-{model.version}", train_weights(model.weights)
        client.submit_update(model, trained, evaluation, update_id)
        request = {
            "member_id": client.member_id,
            "update_id": update_id,
            "base_version": model.version,
            "evaluation": {"digest": model.digest, **vars(evaluation)},
        }
        if model.version in RETRIED_VERSIONS and IS_FORMAT_1:
            request["delta"] = {
                name: (np.float32(trained[name]) - np.float32(base)).tolist()
                for name, base in model.weights.items()
            }
        elif model.version in RETRIED_VERSIONS:
            blocks = create_delta_file(model, trained, client.upload_dtype).iterate_blocks()
            request["body"] = b"".join(map(bytes, blocks)).hex()
        requests.append(request)
    return requests


def write_loop_state(directory, model, evaluation):
    arguments = (directory / "update.safetensors", model, train_weights(model.weights), evaluation)
    if IS_FORMAT_1:
        save_update(*arguments)
    else:
        save_update(*arguments, "int4")
        keep_version(directory, model.version, evaluation.loss, model.weights, 5)


def train_rounds(session, clients, directory):
    """Commit the rounds, leave one update pending and one unsent, and return the requests."""
    requests = []
    for version in range(ROUND_COUNT + 1):
        active = [c for c in clients if version < LAST_ROUND_BY_MEMBER.get(c.member_id, np.inf)]
        models = [client.fetch_model(version - 1) for client in active]
        session.apply("PATCH", "/v1/admin/settings", {"paused": True})
        for index, (client, model) in enumerate(zip(active, models, strict=True)):
            evaluation = create_evaluation(version, index)
            if version == ROUND_COUNT and index:
                client.submit_evaluation(model, evaluation)
                write_loop_state(client.transport.state_directory, model, evaluation)
            else:
                requests += submit_updates(client, model, evaluation)
        while version and not active[0].get_report(version):
            time.sleep(0.02)
        if version == 2:
            session.apply("PUT", "/v1/admin/versions/2/pin")
        if version in RELEASED_VERSIONS and RELEASE >= "0.3.0":
            run_command(session.transport.kit.directory, "model", "release", str(version))
        if version == LAST_ROUND_BY_MEMBER["revoked"]:
            session.apply("POST", "/v1/admin/members/revoke", {"member_id": "revoked"})
        if version + 1 == ROLLBACK_ROUND:
            session.apply("POST", "/v1/admin/rollback", {"version": version - 1})
        elif version == 0 and not IS_FORMAT_1:
            use_format_2_features(session.transport.kit.directory, directory)
        elif version < ROUND_COUNT:
            session.apply("PATCH", "/v1/admin/settings", {"paused": False})
    return requests


def read_responses(session, clients, requests):
    client_by_id = {client.member_id: client for client in clients}
    for request in requests:
        client = client_by_id[request["member_id"]]
        if client.member_id != "revoked":
            request["receipt"] = vars(client.get_receipt(request["update_id"]))
    paths = [f"/v1/reports/{number}" for number in range(1, ROUND_COUNT + 1)]
    paths += [f"/v1/admin/{name}" for name in ("members", "versions", "settings", "audit")]
    if RELEASE >= "0.3.0":
        numbers = [release["number"] for release in session.get("/v1/releases")["releases"]]
        paths += ["/v1/admin/credentials", *(f"/v1/releases/{number}" for number in numbers)]
    return {
        "updates": [request for request in requests if "receipt" in request],
        "responses": {path: session.get(path) for path in [*paths, "/v1/report-summaries"]},
    }


def write_deployment(directory, server_count):
    model_path = directory / "initial.safetensors"
    save_file(create_weights(), model_path)
    rounds = RoundSettings(round_seconds=0.05, evaluation_timeout=1, retained_versions=4)
    with ExitStack() as stack:
        cluster = LocalCluster.create(
            directory / "deployment", model_path, server_count, MEMBER_IDS, rounds, cpu_count=2
        )
        stack.enter_context(cluster)
        session = stack.enter_context(open_session(cluster.admin_kit, 60))
        clients = [stack.enter_context(Client(cluster.member_kits[name])) for name in MEMBER_IDS]
        requests = train_rounds(session, clients, directory)
        time.sleep(5)  # For the archiving and the garbage collection.
        create_backup(session, directory / "backup", lambda *_: None)
        expected = read_responses(session, clients, requests)
        (directory / "expected.json").write_text(json.dumps(expected))
        for server in cluster.servers:
            server.kill()
    shutil.rmtree(cluster.directory / "logs")
    for path in filter(Path.is_symlink, list(directory.rglob("*"))):
        path.unlink()  # It points to shared memory.
    # etcd preallocates its log files with 64 MB of zeros, of which a few are enough.
    for path in directory.rglob("wal/*"):
        path.write_bytes(path.read_bytes().rstrip(b"\0") + bytes(64))


def write_aggregator(directory):
    aggregator = FairAggregator(create_weights(), retained_version_count=3)
    for version in range(6):
        updates = []
        for index, member_id in enumerate(MEMBER_IDS[: 3 if version < 4 else 2]):
            base = aggregator.weights
            delta = {name: np.float32(a - base[name]) for name, a in train_weights(base).items()}
            loss = create_evaluation(version, index).loss
            updates.append(MemberUpdate(member_id, delta, loss, 100))
        result = aggregator.aggregate(updates)
        if version >= 4:
            save_file(result.weights, directory / f"version-{result.version}.safetensors")
    aggregator.save(directory / "aggregator.safetensors")


def write_archive(name, write_files, *arguments):
    with tempfile.TemporaryDirectory() as directory:
        write_files(Path(directory), *arguments)
        with tarfile.open(OUTPUT_DIRECTORY / f"{name}.tar.xz", "w:xz", preset=9) as archive:
            archive.add(directory, ".")


if __name__ == "__main__":
    certificates.AUTHORITY_VALIDITY_DAYS = certificates.SERVER_VALIDITY_DAYS = 1000 * 365
    if RELEASE >= "0.4.0":
        from layerfair.cluster import ports

        # `support/released.py` replaces the ports inside binary files, so they need five digits.
        ports.BASE_PORTS = [port for port in ports.BASE_PORTS if port >= 10_000]
    write_archive("aggregator", write_aggregator)
    for count in (1, 3):
        write_archive(f"servers-{count}", write_deployment, count)
