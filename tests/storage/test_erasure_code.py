import itertools
import random

import pytest
from pyeclib.ec_iface import ECDriver

from layerfair.storage.codec import encode_stripes, recover_fragments, unwrap_record
from layerfair.storage.layout import CODEC_HEADER_BYTES, MAX_CHUNK_BYTES, get_layout
from layerfair.storage.placement import get_shard_index_limit, is_durable, plan_placement


def encode_object(content, server_count, shard_indexes):
    layout = get_layout(len(content), server_count)
    stripes = range(layout.stripe_count)
    return layout, encode_stripes("object", layout, stripes, content, shard_indexes)


def get_record(layout, shard, stripe_index):
    return memoryview(shard)[stripe_index * layout.record_size :][: layout.record_size]


def decode_object(layout, shards):
    chunks = []
    for stripe in range(layout.stripe_count):
        available = {
            index: unwrap_record("object", index, stripe, get_record(layout, shard, stripe))
            for index, shard in shards.items()
        }
        fragments = recover_fragments(layout, stripe, available, layout.list_data_shards(stripe))
        chunks += [bytes(fragment[CODEC_HEADER_BYTES:]) for fragment in fragments]
    return b"".join(chunks)[: layout.size]


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 5, 9, 15])
def test_any_majority_of_shards_recovers_the_object(server_count):
    content = random.Random(0).randbytes(1001)
    layout, shards = encode_object(content, server_count, range(server_count))
    for indexes in itertools.combinations(shards, layout.data_count):
        assert decode_object(layout, {index: shards[index] for index in indexes}) == content


@pytest.mark.parametrize("server_count", [3, 5, 9, 15])
def test_extra_parity_from_a_later_pass_decodes_with_home_shards(server_count):
    generator = random.Random(1)
    content = generator.randbytes(1_300_003)
    layout, shards = encode_object(content, server_count, range(server_count))
    shards |= encode_object(content, server_count, range(server_count, 3 * server_count))[1]
    for _ in range(10):
        indexes = generator.sample(sorted(shards), layout.data_count)
        assert decode_object(layout, {index: shards[index] for index in indexes}) == content


def test_chunk_is_stored_raw_on_its_home_server():
    content = random.Random(2).randbytes(21 * MAX_CHUNK_BYTES)
    layout, shards = encode_object(content, 5, range(5))
    for index in range(layout.chunk_count):
        record = get_record(layout, shards[index % 5], index // layout.data_count)
        assert (
            record[-layout.chunk_size :]
            == content[index * layout.chunk_size :][: layout.chunk_size]
        )


@pytest.mark.parametrize("server_count", [1, 2, 4, 5, 9])
def test_records_tile_a_shard_with_the_chunks_first_and_in_order(server_count):
    layout = get_layout(5_000_000, server_count)
    for shard_index in range(server_count + 2):
        offsets = [layout.get_record_offset(shard_index, s) for s in range(layout.stripe_count)]
        assert sorted(offsets) == [i * layout.record_size for i in range(layout.stripe_count)]
    for index in range(layout.chunk_count):
        offset = layout.get_record_offset(index % server_count, index // layout.data_count)
        assert offset == index // server_count * layout.record_size


def test_checksum_covers_every_byte_and_the_position():
    _, shards = encode_object(b"content", 3, [1])
    record = shards[1]
    assert unwrap_record("object", 1, 0, memoryview(record)) is not None
    for address in [("other", 1, 0), ("object", 2, 0), ("object", 1, 1)]:
        assert unwrap_record(*address, memoryview(record)) is None
    for offset in range(len(record)):
        corrupt = bytearray(record)
        corrupt[offset] ^= 1
        assert unwrap_record("object", 1, 0, memoryview(corrupt)) is None


def survives_any_minority(placement, server_count):
    minority_count = (server_count - 1) // 2
    return all(
        len({shard for i, shards in placement.items() if i not in lost for shard in shards})
        >= server_count - minority_count
        for lost in itertools.combinations(range(server_count), minority_count)
    )


@pytest.mark.parametrize("server_count", range(1, 16))
def test_placement_is_durable_as_servers_fail_one_by_one(server_count):
    generator = random.Random(server_count)
    servers, stored = list(range(server_count)), {}
    while len(servers) > server_count // 2:
        for previous in ({}, stored):
            placement = plan_placement(servers, server_count, previous, generator.randrange(15))
            assert survives_any_minority(placement, server_count)
            assert is_durable(placement, server_count)
            assert max(map(max, placement.values())) < get_shard_index_limit(server_count)
            assert all(previous.get(index, set()) <= placement[index] for index in servers)
        stored = placement
        servers.remove(generator.choice(servers))


def test_healthy_placement_is_one_home_shard_per_server():
    assert plan_placement(range(9), 9, {}) == {index: {index} for index in range(9)}


def test_durability_check_agrees_with_enumeration_of_losses():
    generator = random.Random(3)
    outcomes = set()
    for _ in range(500):
        placement = {
            index: frozenset(generator.sample(range(8), generator.randint(1, 3)))
            for index in generator.sample(range(5), generator.randint(0, 5))
        }
        outcomes.add(expected := survives_any_minority(placement, 5))
        assert is_durable(placement, 5) == expected
    assert outcomes == {True, False}


@pytest.mark.parametrize("server_count", range(1, 16))
@pytest.mark.parametrize("chunk_size", [256, 1088, 17408])
def test_fragments_equal_those_of_pyeclib(server_count, chunk_size):
    """Earlier releases stored pyeclib's fragments, and pyeclib decodes these."""
    generator, data_count = random.Random(server_count), server_count // 2 + 1
    content = generator.randbytes(5 * data_count * chunk_size - generator.randrange(chunk_size))
    layout, stripes = get_layout(len(content), server_count, chunk_size), range(2, 5)
    driver = ECDriver(k=data_count, m=server_count + 3 - data_count, ec_type="isa_l_rs_cauchy")
    for shard_count in (1, server_count, server_count + 3):
        shard_indexes = generator.sample(range(server_count + 3), shard_count)
        batch = content[slice(*layout.get_byte_range(stripes))]
        shards = encode_stripes("object", layout, stripes, batch, shard_indexes)
        for offset, stripe_index in enumerate(stripes):
            stripe = content[stripe_index * layout.stripe_size :][: layout.stripe_size]
            expected = driver.encode(stripe.ljust(layout.stripe_size, b"\0"))
            for index in shard_indexes:
                record = get_record(layout, shards[index], offset)
                fragment = unwrap_record("object", index, stripe_index, record)
                assert bytes(fragment) == expected[layout.get_fragment_index(index, stripe_index)]
