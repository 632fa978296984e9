"""A forwarder's `moved-v1.json` is damaged."""

from support.cluster import start_cluster

from layerfair._support.serialization import encode_json
from layerfair.protocol.moves import Move
from layerfair.server import forwarding


def test_damaged_move_is_not_used_and_one_of_an_earlier_release_is(tmp_path):
    cluster = start_cluster(tmp_path)
    cluster.close()
    config = cluster.servers[0].config
    move = Move(move_id="a" * 32, state="activated", server_urls=("https://127.0.0.1:7400",))
    forwarding._save_move(config, move)
    assert forwarding.read_saved_move(config) == move
    path = config.data_directory / "moved-v1.json"
    path.write_bytes(path.read_bytes().replace(b":7400", b":7401"))
    assert forwarding.read_saved_move(config) is None
    path.write_bytes(encode_json(move))
    assert forwarding.read_saved_move(config) == move
