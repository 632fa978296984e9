"""The share of unused memory respects a container's limit."""

from layerfair._support import memory


def test_full_container_has_no_unused_memory(tmp_path, monkeypatch):
    limit_path, usage_path = tmp_path / "limit", tmp_path / "usage"
    monkeypatch.setattr(memory, "_LIMIT_PATHS", (limit_path,))
    monkeypatch.setattr(memory, "_USAGE_PATHS", (usage_path,))
    usage_path.write_text("4096\n")
    limit_path.write_text("max\n")
    assert 0 < memory.measure_unused_memory_share() < 1
    limit_path.write_text("4096\n")
    assert memory.measure_unused_memory_share() == 0
