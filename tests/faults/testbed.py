"""A real cluster with the handles that faults need.

It sends its own HTTP requests, so that verification shares no helper with the server's tests.
"""

import asyncio
import hashlib
import json
import shutil
import time
from collections import Counter, deque
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np
import tomlkit
import urllib3
from faults import namespaces
from faults.diagnosis import print_diagnosis_on_error
from faults.name_server import NameServer, get_server_name
from support.cluster import start_cluster, wait_until

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.cluster.provisioning import DeploymentPlan, parse_addresses, provision_deployment
from layerfair.config import Limits, RoundSettings, format_url
from layerfair.errors import UnavailableError
from layerfair.metadata import Range
from layerfair.metadata.etcd import EtcdStore
from layerfair.metadata.gateway import EtcdGateway
from layerfair.protocol.encodings import BIT_COUNTS
from layerfair.protocol.kit import load_kit
from layerfair.storage.catalog import INTENT_PREFIX
from layerfair.tensors.model_file import write_model
from layerfair.tensors.quantization import MIN_QUANTIZED_SIZE
from layerfair.tls.contexts import create_peer_client_context

RECOVERY_TIMEOUT_SECONDS = 120
RESERVED_DISK_BYTES = 128 * 2**20
# Short retention and scrub intervals keep garbage collection and scrubbing busy during faults.
ROUND_SETTINGS = RoundSettings(
    round_seconds=0.4, evaluation_timeout=0.3, retained_versions=24, release_interval=3
)
LIMITS = Limits(reserved_disk_bytes=RESERVED_DISK_BYTES, scrub_interval_seconds=5)


def create_weights(parameter_count=6000):
    """Return uneven layers and BatchNorm buffers. Every trainable tensor is quantized."""
    generator = np.random.default_rng(0)
    shapes = {
        "embedding.weight": (parameter_count // 50, 40),
        "hidden.weight": (max(26, parameter_count // 200), 40),
        "hidden.bias": (MIN_QUANTIZED_SIZE,),
        "head.weight": (2, 515),
        "norm.running_mean": (40,),
    }
    weights = {name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()}
    return weights | {"norm.num_batches_tracked": np.array(0, np.int64)}


def assert_compact_rounds(result):
    """The checked history quantized every trainable tensor, and has every form of transfer."""
    counts = Counter(result.encoding_counts)
    assert counts["exact trainable tensor"] == 0, counts
    names = ["round of mixed encodings", "download whole", "download one step"]
    assert all(counts[name] for name in names + [f"update {name}" for name in BIT_COUNTS]), counts
    quantized_count = sum(counts[f"layer step of {bit_count} bits"] for bit_count in range(32))
    assert quantized_count > counts["layer step of 32 bits"], counts


@dataclass
class Testbed:
    __test__ = False

    directory: Path
    cluster: LocalCluster
    networks: dict = field(default_factory=dict)
    disks: dict = field(default_factory=dict)
    name_server: NameServer | None = None
    exported_digests: list = field(default_factory=list)  # (version, SHA-256 of the content)
    failed_responses: deque = field(default_factory=partial(deque, maxlen=5))

    @property
    def servers(self):
        return self.cluster.servers

    @property
    def minority_count(self):
        return (len(self.servers) - 1) // 2

    def send_admin_request(self, server, path):
        return self.send_request(server, path, load_kit(self.cluster.admin_kit).credential)

    def send_request(self, server, path, credential):
        """Return the response, or None if there is none."""
        kit = load_kit(self.cluster.admin_kit)
        headers = {"Authorization": f"Bearer {credential}"}
        with urllib3.PoolManager(ca_certs=str(kit.ca_path), retries=False) as pool:
            try:
                response = pool.request("GET", server.url + path, headers=headers, timeout=10)
            except urllib3.exceptions.HTTPError as error:
                self._record_failure(server, path, repr(error))
                return None
        if response.status >= 400:
            self._record_failure(server, path, f"{response.status} {response.data[:400]!r}")
        return response

    def _record_failure(self, server, path, description):
        now = time.strftime("%H:%M:%S", time.gmtime())
        self.failed_responses.append(f"{now} {get_name(server)} GET {path}: {description}")

    def get_document(self, server, path):
        response = self.send_admin_request(server, path)
        return json.loads(response.data) if response and response.status == 200 else None

    def get_coordinator(self, server):
        """Return the coordinator according to `server`."""

        def find_coordinator():
            name = (self.get_document(server, "/v1/status") or {}).get("coordinator")
            return next((other for other in self.servers if get_name(other) == name), None)

        return wait_until(find_coordinator, RECOVERY_TIMEOUT_SECONDS)

    def wait_until_healthy(self):
        """Wait until every server is ready and reports every server as healthy."""
        states = {}

        def is_healthy():
            for server in self.servers:
                status = self.get_document(server, "/v1/status") if server.is_ready() else None
                states[get_name(server)] = status and [s["state"] for s in status["servers"]]
                if set(states[get_name(server)] or ()) != {"healthy"}:
                    return False
            return True

        try:
            wait_until(is_healthy, RECOVERY_TIMEOUT_SECONDS, interval=0.25)
        except TimeoutError:
            raise TimeoutError(
                f"not healthy after {RECOVERY_TIMEOUT_SECONDS} s: {states}"
            ) from None

    def open_etcd(self, server):
        url = format_url(server.config.address.host, server.config.address.etcd_client_port)
        return EtcdStore(EtcdGateway(url, create_peer_client_context(server.config)))

    def list_intent_ids(self, server):
        """Return the IDs of the objects whose write was never committed; none without a quorum."""

        async def read_intent_ids():
            store = self.open_etcd(server)
            try:
                snapshot = await store.read(Range(INTENT_PREFIX, is_prefix=True))
            except UnavailableError:
                return set()
            finally:
                await store.close()
            return {entry.key.removeprefix(INTENT_PREFIX) for entry in snapshot.list(INTENT_PREFIX)}

        return asyncio.run(read_intent_ids())

    def export_retained_versions(self, server):
        """Add every retained version to `exported_digests`. A lost one raises TimeoutError.

        The oldest expire meanwhile. One listing at the end confirms that, since a listing for each
        would let the next one expire if it took longer than a round.
        """
        digests = {}

        def list_versions():
            listing = wait_until(lambda: self.get_document(server, "/v1/admin/versions"))
            return [entry["version"] for entry in listing["versions"]]

        def export_version(version):
            response = self.send_admin_request(server, f"/v1/admin/versions/{version}/model")
            if response and response.status == 200:
                digests[version] = hashlib.sha256(response.data).hexdigest()
            return response and response.status in (200, 404)

        versions = list_versions()
        for version in versions:
            wait_until(partial(export_version, version), interval=0.5)
        missing = set(versions).intersection(list_versions()) - digests.keys()
        assert not missing, f"versions {sorted(missing)} are listed, but their export returned 404"
        assert digests, f"none of the versions {versions} was exported before it expired"
        self.exported_digests += digests.items()


def get_name(server):
    return server.config.address.name


@contextmanager
def start_testbed(
    directory,
    server_count,
    parameter_count,
    use_namespaces,
    training_count=0,
    settings=None,
    use_names=False,
):
    settings = {"rounds": ROUND_SETTINGS, "limits": LIMITS} | (settings or {})
    weights = create_weights(parameter_count)
    member_count = max(2 * server_count, server_count + 6) + training_count + 1
    if use_namespaces:
        testbed = _provision_in_namespaces(
            directory, weights, server_count, member_count, settings, use_names
        )
    else:
        cluster = start_cluster(
            directory / "cluster", weights, server_count, member_count, **settings
        )
        testbed = Testbed(directory, cluster)
    try:
        with testbed.cluster, print_diagnosis_on_error(testbed):
            testbed.wait_until_healthy()
            yield testbed
    finally:
        shutil.rmtree(directory / "copies", ignore_errors=True)


def _provision_in_namespaces(directory, weights, server_count, member_count, settings, use_names):
    write_model(weights, directory / "initial.safetensors")
    get_host = get_server_name if use_names else namespaces.get_server_address
    plan = DeploymentPlan(
        directory / "initial.safetensors",
        parse_addresses([get_host(index) for index in range(server_count)]),
        generate_member_ids(member_count),
        {"cpu_count": 2} | settings,
    )
    deployment = provision_deployment(directory / "cluster", plan)
    disks = [namespaces.Disk(directory, index) for index in range(server_count)]
    for config, disk in zip(deployment.load_server_configs(), disks, strict=True):
        path = config.directory / "layerfair.toml"
        document = tomlkit.parse(path.read_text())
        document["data_directory"] = str(disk.mount_point / "data")
        path.write_text(tomlkit.dumps(document))
    testbed = Testbed(directory, LocalCluster(deployment, [], is_new=True))
    namespaces.create_bridge()
    if use_names:
        testbed.name_server = NameServer(directory, server_count)
    for index, server in enumerate(testbed.servers):
        testbed.disks[server] = disks[index]
        testbed.networks[server] = namespaces.Network(directory, index)
        server.command = testbed.networks[server].command_prefix + server.command
    return testbed
