from contextlib import nullcontext

from layerfair.cluster import ports


def test_no_block_starts_at_a_port_that_browsers_refuse(monkeypatch):
    monkeypatch.setattr(ports, "reserve_block", nullcontext)
    monkeypatch.setattr(ports, "BASE_PORTS", range(8_200, 16_384, ports.BLOCK_SIZE))
    block_count = len(ports.BASE_PORTS) - 2
    reservations = ports.reserve_free_blocks(block_count)
    assert len(reservations) == block_count
    assert 10_080 not in reservations
