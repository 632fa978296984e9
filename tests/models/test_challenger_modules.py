"""No release is scored or loaded in another architecture, or with another model's local tensors."""

import base64
import json
import zlib
from contextlib import suppress

import pytest
from support.commands import read_json, run_command
from support.known_issues import check_promise, mark_known_issue
from support.torch_models import adapter, create_cluster, evaluate, nn, torch, train

from layerfair import Client
from layerfair.client.programs import check_model_definition, normalize_program
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.torch.program import export_program

HEAD = ["2.*"]


def create_model(activation=nn.ReLU, seed=0):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(8, 8), activation(), nn.Linear(8, 2))


@pytest.fixture
def cluster(tmp_path):
    settings = {"release_approval": "manual", "min_updates": 1}
    with create_cluster(tmp_path, create_model(), **settings) as cluster:
        run_command(cluster.admin_kit, "model", "release", 0)
        yield cluster


def add_challenger(cluster, name, model):
    adapter.save_initial_model(model, path := cluster.directory / f"{name}.safetensors")
    options = ("--challenges", "default", "--set", "round_seconds=0.1", "--set", "min_updates=1")
    run_command(cluster.admin_kit, "models", "add", name, path, *options)
    run_command(cluster.admin_kit, "model", "release", 0, "--model", name)


def run_once(cluster, model_name, model, member_id="a", **options):
    kit = cluster.member_kits[member_id]
    adapter.run_member(kit, model, train, evaluate, model_name=model_name, once=True, **options)


def count_comparisons(cluster, name):
    return read_json(cluster.admin_kit, "models", "compare", name)["compared_member_count"]


def test_loop_compares_only_models_with_equal_programs(cluster, caplog):
    add_challenger(cluster, "tanh", create_model(nn.Tanh))
    run_once(cluster, "tanh", create_model(nn.Tanh))
    assert count_comparisons(cluster, "tanh") == 0
    assert "the programs in the model files differ; call compare_challenger" in caplog.text

    add_challenger(cluster, "relu", create_model(seed=1))
    run_once(cluster, "relu", create_model())
    scores = read_json(cluster.admin_kit, "models", "compare", "relu")["result"]["all_members"]
    assert scores["champion"] == pytest.approx(evaluate(create_model()).metrics["auc"])


def test_loop_does_not_compare_if_a_tensor_is_local_in_either_model(cluster, tmp_path, caplog):
    add_challenger(cluster, "relu", create_model(seed=1))
    model = create_model()
    model.register_buffer("unpublished", torch.ones(1))
    run_once(cluster, "relu", model, "b", local_tensors=["unpublished"])
    assert "because it has local tensors" in caplog.text

    run_once(cluster, "default", create_model(), local_tensors=HEAD)
    run_once(cluster, "relu", create_model())
    assert "local tensors in the champion" in caplog.text
    assert count_comparisons(cluster, "relu") == 0


def test_loop_compares_later_releases_after_a_refusal(cluster, tmp_path):
    admin, kit, model = cluster.admin_kit, cluster.member_kits["a"], create_model()
    add_challenger(cluster, "relu", create_model(seed=1))
    (path := tmp_path / "preprocessing.json").write_text("{}")
    for name in ("default", "relu"):
        run_command(admin, "attachment", "add", path, "--model", name)
    for version in adapter.iterate_rounds(kit, model, evaluate, model_name="relu", round_count=2):
        train(model)
        if version == 1:
            assert count_comparisons(cluster, "relu") == 0
            adapter.run_member(kit, create_model(), train, evaluate, round_count=1)
            for name in ("default", "relu"):
                run_command(admin, "model", "release", 1, "--model", name)
    assert count_comparisons(cluster, "relu") == 1


def test_promoted_release_never_loads_with_the_champions_local_tensors(cluster):
    kit = cluster.member_kits["a"]
    add_challenger(cluster, "card-2", create_model(seed=1))
    for name in ("default", "card-2"):
        run_once(cluster, name, create_model(), local_tensors=HEAD)
    run_command(cluster.admin_kit, "models", "promote", "card-2", "--force")
    with pytest.raises(ConfigurationError, match="with model_name='card-2'"):
        adapter.load_released_model(kit, create_model(), local_tensors=HEAD)
    adapter.load_released_model(
        kit, first := create_model(), model_name="card-2", local_tensors=HEAD
    )
    adapter.load_released_model(kit, second := create_model())
    assert torch.equal(first[0].weight, second[0].weight)

    version = read_json(cluster.admin_kit, "status")["releases"]["current"]["version"]
    run_command(cluster.admin_kit, "model", "release", version)
    with pytest.raises(ConfigurationError, match="release 3 was promoted"):
        adapter.load_released_model(kit, create_model(), local_tensors=HEAD)


def test_the_rate_of_dropout_does_not_distinguish_programs():
    modules = [nn.Sequential(nn.Linear(8, 2), nn.Dropout(rate)) for rate in (0.1, 0.3)]
    first, second = (export_program(module, None, module.state_dict()) for module in modules)
    assert first != second
    assert normalize_program(first) == normalize_program(second)


def test_cudnn_flags_do_not_distinguish_programs():
    def encode_program(*flags, epsilon=()):
        operations = {
            "a": ["aten.batch_norm.default", [*[None] * 5, False, 0.1, 1e-5, bool(flags)], {}],
            "b": ["aten.layer_norm.default", [None, [4], None, None, *epsilon, *flags], {}],
        }
        content = zlib.compress(json.dumps({"operations": operations}).encode())
        return normalize_program(base64.b64encode(content).decode())

    assert encode_program() == encode_program(False, epsilon=[1e-5])
    assert encode_program() != encode_program(False, epsilon=[1e-3])


def test_spellings_of_a_slice_do_not_distinguish_programs():
    def encode_slices(*slices):
        operations, output = {}, "rows"
        for index, arguments in enumerate(slices):
            operation = ["aten.slice.Tensor", [{"value": output}, *arguments], {}]
            operations[output := f"slice_{index}"] = operation
        content = zlib.compress(json.dumps({"operations": operations, "output": output}).encode())
        return normalize_program(base64.b64encode(content).decode())

    # PyTorch 2.13, 2.8 and 2.7 export `rows[:, :3]` as these.
    expected = encode_slices([1, 0, 3])
    assert encode_slices([], [1, None, 3]) == expected
    assert encode_slices([0, 0, 2**63 - 1], [1, 0, 3]) == expected
    for other_slice in ([0, 0, 2**63 - 1, 2], [0, 1], [0, None, 0]):
        assert encode_slices(other_slice, [1, 0, 3]) != expected


def test_release_never_loads_into_the_architecture_that_replaced_it(cluster, tmp_path):
    kit = cluster.member_kits["a"]
    adapter.save_initial_model(create_model(nn.Tanh), path := tmp_path / "tanh.safetensors")
    run_command(cluster.admin_kit, "model", "replace", path)
    with Client(kit) as client:
        client.fetch_model(0, timeout=120)
    with pytest.raises(InvalidModelError, match="precedes the model's replacement"):
        adapter.load_released_model(kit, create_model(nn.Tanh))
    assert adapter.load_released_model(kit, create_model()) == 1


def test_earlier_definition_refuses_a_replacement_with_equal_tensors(cluster, tmp_path):
    kit = cluster.member_kits["a"]
    adapter.load_latest_model(kit, create_model())
    adapter.save_initial_model(create_model(nn.Tanh), path := tmp_path / "tanh.safetensors")
    run_command(cluster.admin_kit, "model", "replace", path)
    with Client(kit) as client:
        version = client.fetch_model(0, timeout=120).version
    run_command(cluster.admin_kit, "model", "release", version)
    for load_model in (
        adapter.load_latest_model,
        adapter.load_released_model,
        lambda _, module: run_once(cluster, "default", module),
    ):
        with pytest.raises(InvalidModelError, match="operators of another definition"):
            load_model(kit, create_model())
        load_model(kit, create_model(nn.Tanh))
    # A member's own variant is no earlier definition.
    adapter.load_latest_model(kit, nn.Sequential(*create_model(nn.Tanh), nn.Sigmoid()))


@mark_known_issue("the servers keep no record of a replaced model's program")
def test_earlier_definition_is_refused_without_earlier_state(tmp_path):
    modules = create_model(), create_model(nn.Tanh)
    earlier, current = (export_program(module, None, module.state_dict()) for module in modules)
    with suppress(InvalidModelError):
        check_model_definition(tmp_path, current, {}, lambda text: text == earlier)
        check_promise(False, "the earlier definition was accepted")
