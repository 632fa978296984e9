"""Members that reach a server through nginx."""

import json
import subprocess
from dataclasses import asdict
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file
from support.cluster import start_cluster, wait_until
from support.members import (
    EVALUATION,
    PerturbedModel,
    create_large_weights,
    perturb_weights,
    publish_next_version,
)
from support.nginx import run_nginx
from support.proxies import TcpProxy, copy_kit

from layerfair import Client, Evaluation, LayerfairError
from layerfair.client.member import iterate_versions
from layerfair.errors import ConfigurationError

WEIGHTS = create_large_weights(200_000)  # Below nginx's default body limit of 1 MB.
LARGE_EVALUATION = Evaluation(0.5, 0.01, 10**10, np.full((100, 100), 10**6).tolist())
CURL_MEMBER = Path(__file__).parents[2] / "examples/curl/member.sh"


def answer_uploads(response):
    return f"if ($http_layerfair_base_version != '') {{ return {response}; }}"


DIRECTIVES_BY_PREFIX = {
    "alliance/fraud": "",
    "chunked": "sub_filter_types *; sub_filter absent-text replacement;",
    "small-bodies": "client_max_body_size 10k;",
    "no-header": "proxy_set_header Layerfair-Evaluation '';",
    "firewall": answer_uploads("""400 '{"code": "blocked", "detail": "by policy"}'"""),
    "sign-in-page": answer_uploads("200 '<html>Sign in</html>'"),
    "redirect": answer_uploads("302 /sign-in"),
    "timeout": answer_uploads("408 'Request Timeout'"),
    "portal": "return 200 '<html>Sign in</html>';",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory, WEIGHTS, round_seconds=0.2, evaluation_timeout=0.2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def nginx_url(cluster, tmp_path_factory):
    server, directory = cluster.servers[0], tmp_path_factory.mktemp("nginx")
    certificate_path = server.config.directory / "server.pem"
    with run_nginx(directory, certificate_path, server.url, DIRECTIVES_BY_PREFIX) as url:
        yield url


@pytest.fixture
def create_kit(cluster, tmp_path):
    return lambda url: copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [url])


def publish_unevaluated_version(cluster):
    with Client(cluster.member_kits["member-002"]) as client:
        return publish_next_version(client).version


def assert_large_evaluation_is_reported(client, version):
    def get_balanced_accuracy():
        return client.get_report(version)["members"]["member-001"].get("balanced_accuracy")

    client.submit_evaluation(client.fetch_model(version), EVALUATION)
    wait_until(lambda: client.get_report(version + 1))
    assert wait_until(get_balanced_accuracy) == pytest.approx(0.01)


def test_an_update_with_100_classes_passes_under_a_path_prefix(cluster, nginx_url, create_kit):
    version = publish_unevaluated_version(cluster)
    with Client(create_kit(f"{nginx_url}/alliance/fraud")) as client:
        model = client.fetch_model()
        arguments = (model, perturb_weights(model), LARGE_EVALUATION, "large")
        client.submit_update(*arguments)
        assert_large_evaluation_is_reported(client, version)
        assert client.submit_update(*arguments).state == "committed"


def test_the_curl_member_sends_100_classes(cluster, nginx_url, create_kit, tmp_path):
    version = publish_unevaluated_version(cluster)
    kit_directory = create_kit(f"{nginx_url}/alliance/fraud")
    save_file(WEIGHTS, tmp_path / "delta")
    fields = {name: value for name, value in asdict(LARGE_EVALUATION).items() if value}
    (tmp_path / "evaluation").write_text(json.dumps(fields, indent=1))
    program = ["sh", "-c", 'cp delta "$2" && cp evaluation "$3"', "train"]
    subprocess.run([CURL_MEMBER, kit_directory, *program], cwd=tmp_path, check=True)
    with Client(kit_directory) as client:
        assert_large_evaluation_is_reported(client, version)


def test_a_chunked_download_completes_and_resumes(cluster, nginx_url, create_kit):
    with (
        TcpProxy(nginx_url, cut_after_bytes=300_000) as proxy,
        Client(create_kit(f"{proxy.url}/chunked")) as client,
    ):
        model = client.fetch_model(timeout=60)
        assert proxy.cut_count >= 2
        assert model.digest == client.get_status()["digest"]

        def is_chunked(call):
            with call.open_response("GET", "/v1/model") as connection:
                return connection.response.chunked

        assert client.transport.execute("GET /v1/model", is_chunked, 60)


@pytest.mark.parametrize(
    ("prefix", "message"),
    [
        ("small-bodies", "proxy.*413.*Too Large"),
        ("firewall", "proxy.*400.*by policy"),
        ("sign-in-page", "proxy.*200.*Sign in"),
        ("redirect", "proxy.*302"),
        ("no-header", "Layerfair-Evaluation is missing"),
    ],
)
def test_an_update_that_a_proxy_blocks_is_kept_and_sent_later(
    cluster, nginx_url, create_kit, prefix, message
):
    kit_directory, local_model = create_kit(f"{nginx_url}/{prefix}"), PerturbedModel()
    with pytest.raises(LayerfairError, match=message):
        list(iterate_versions(kit_directory, local_model, once=True))
    model = local_model.model

    create_kit(cluster.servers[0].url)
    trained_version = next(iterate_versions(kit_directory, local_model, once=True), None)
    assert trained_version != model.version
    with Client(kit_directory) as client:
        update_id = f"version-{model.version}-{model.digest[:12]}"
        assert client.get_receipt(update_id).round_number == model.version + 1
        assert client.fetch_model(model.version).digest != model.digest


@pytest.mark.parametrize("update_id", ["2027/01/08", "x/../y", "/a//b+c/"])
def test_an_update_id_with_slashes_is_kept(cluster, nginx_url, create_kit, update_id):
    with Client(create_kit(f"{nginx_url}/alliance/fraud")) as client:
        model = client.fetch_model()
        receipt = client.submit_update(model, model.weights, EVALUATION, update_id)
        assert receipt.update_id == client.get_receipt(update_id).update_id == update_id
        client.fetch_model(receipt.round_number - 1, timeout=60)


def test_a_timeout_of_the_proxy_is_retried(nginx_url, create_kit):
    with Client(create_kit(f"{nginx_url}/timeout")) as client:
        model = client.fetch_model()
        with pytest.raises(TimeoutError, match="408"):
            client.submit_update(model, model.weights, EVALUATION, timeout=2)


def test_a_page_in_place_of_the_model_is_reported(nginx_url, create_kit):
    with Client(create_kit(f"{nginx_url}/portal")) as client:
        for request in (client.fetch_model, client.get_status):
            with pytest.raises(LayerfairError, match=r"proxy.*200.*Sign in"):
                request()


def test_a_public_certificate_is_trusted_only_if_the_kit_says_so(
    cluster, create_kit, tmp_path, monkeypatch
):
    # Another deployment's CA takes the role of a public one.
    public = start_cluster(tmp_path / "public")
    public.close()
    config = public.servers[0].config
    monkeypatch.setenv("SSL_CERT_FILE", str(config.ca_path))
    certificate_path = config.directory / "server.pem"
    with run_nginx(tmp_path, certificate_path, cluster.servers[0].url, {"api": ""}) as url:
        settings_path = create_kit(f"{url}/api") / "kit.json"
        with (
            Client(settings_path.parent) as client,
            pytest.raises(ConfigurationError, match="trust_system_certificates"),
        ):
            client.get_status()
        settings = json.loads(settings_path.read_text()) | {"trust_system_certificates": True}
        settings_path.write_text(json.dumps(settings))
        with Client(settings_path.parent) as client:
            assert client.get_status()["member_id"] == "member-001"
