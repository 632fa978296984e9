"""The share of unused memory respects a container's limit."""

import pytest

from layerfair._support import memory


@pytest.mark.parametrize(
    ("membership", "name"),
    [
        ("0::/system.slice/layerfair.service", "system.slice/layerfair.service/memory.max"),
        ("0::/system.slice/layerfair.service", "system.slice/memory.max"),
        ("0::/", "memory.max"),
        ("4:memory:/docker/1", "memory/memory.limit_in_bytes"),
    ],
)
def test_limit_of_a_service_or_a_container_applies(tmp_path, membership, name):
    for relative_path, text in {
        "proc/self/cgroup": membership,
        f"sys/fs/cgroup/{name}": 4096,
    }.items():
        (path := tmp_path / relative_path).parent.mkdir(parents=True)
        path.write_text(f"{text}\n")
    assert memory.get_usable_memory_bytes(tmp_path) == 4096


def test_full_container_has_no_unused_memory(tmp_path, monkeypatch):
    limit_path, usage_path = tmp_path / "limit", tmp_path / "usage"
    monkeypatch.setattr(memory, "_LIMIT_PATHS", (limit_path,))
    monkeypatch.setattr(memory, "_USAGE_PATHS", (usage_path,))
    usage_path.write_text("4096\n")
    limit_path.write_text("max\n")
    assert 0 < memory.measure_unused_memory_share() < 1
    limit_path.write_text("4096\n")
    assert memory.measure_unused_memory_share() == 0
