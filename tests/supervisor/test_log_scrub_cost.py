"""A scrub reads the written part of etcd's log, and the preallocated rest only if it must."""

from types import SimpleNamespace

import pytest

from layerfair._support.device_reads import DeviceReader
from layerfair.supervisor import file_scrub
from layerfair.supervisor.raft_log import create_empty_log


@pytest.mark.parametrize(("log_index", "is_read_whole"), [(0, False), (1, True)])
async def test_preallocated_zeros_are_read_only_to_confirm_damage(
    tmp_path, monkeypatch, log_index, is_read_whole
):
    config, sizes = SimpleNamespace(metadata_directory=tmp_path), []
    create_empty_log(file_scrub.get_etcd_directory(config), 1, 2)
    (database_path := file_scrub.get_database_path(config)).parent.mkdir()
    database_path.touch()
    read_range = DeviceReader.read_range

    def record_size(reader, path, offset, size):
        sizes.append(size)
        return read_range(reader, path, offset, size)

    monkeypatch.setattr(DeviceReader, "read_range", record_size)
    damage = await file_scrub.find_damaged_file(config, log_index)
    assert (sum(sizes) > 4 << 20) == bool(damage) == is_read_whole
