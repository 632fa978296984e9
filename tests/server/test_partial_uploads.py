"""An acknowledged update has exactly the bytes that its member sent."""

import uuid

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.raw_api import connect_members, encode_delta, read_response

from layerfair.protocol.uploads import PREFIX_DIGEST_HEADER, build_resumption_headers


@pytest.fixture(scope="module")
def upload_cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("uploads"), min_updates=3) as cluster:
        yield cluster


class Upload:
    def __init__(self, cluster):
        self.member, self.upload_id = connect_members(cluster)[0], uuid.uuid4().hex
        self.model = self.member.fetch_model()
        self.directory = cluster.servers[0].data_directory / "scratch" / "uploads"
        self.headers = {"Layerfair-Upload-Id": self.upload_id}

    def encode_file(self, value):
        weights = self.model.weights
        return encode_delta({n: np.full(a.shape, value, np.float32) for n, a in weights.items()})

    def get_offset(self):
        return self.member.get_json(f"/v1/uploads/{self.upload_id}")["offset"]

    def start_request(self, update_id, content, size):
        return self.member.start_update(update_id, self.model, content, size, self.headers)

    def resume_request(self, update_id, content, offset, overrides=()):
        headers = self.headers | build_resumption_headers([content], offset) | dict(overrides)
        return self.member.put_update(update_id, self.model, content[offset:], headers)

    def flip_bits(self, offset, mask):
        (path,) = self.directory.glob(f"*{self.upload_id}")
        with path.open("r+b") as file:
            value = file.read()[offset]
            file.seek(offset)
            file.write(bytes([value ^ mask]))

    def assert_stored(self, update_id, content):
        """A repetition gets the receipt only if its content digest is the stored one."""
        assert self.member.get_receipt(update_id)
        assert self.member.put_update(update_id, self.model, content).status == 200


@pytest.mark.parametrize("is_update_id_reused", [False, True])
def test_request_at_offset_0_discards_another_files_bytes(upload_cluster, is_update_id_reused):
    upload, update_id = Upload(upload_cluster), uuid.uuid4().hex
    first, second = upload.encode_file(0.5), upload.encode_file(-0.5)
    with upload.start_request(update_id if is_update_id_reused else "other", first, 2000):
        wait_until(lambda: upload.get_offset() == 2000)
    with upload.start_request(update_id, second, 1000):
        wait_until(lambda: upload.get_offset() == 1000)
    assert upload.resume_request(update_id, second, 1000).status == 200
    upload.assert_stored(update_id, second)


@pytest.mark.parametrize("fault", ["another_file", "another_file_without_digest", "flipped_bit"])
def test_wrong_partial_upload_is_not_resumed(upload_cluster, fault):
    upload, update_id = Upload(upload_cluster), uuid.uuid4().hex
    content = upload.encode_file(0.5)
    first = content if fault == "flipped_bit" else upload.encode_file(-0.5)
    with upload.start_request(update_id, first, 2000):
        wait_until(lambda: upload.get_offset() == 2000)
    if fault == "flipped_bit":
        upload.flip_bits(1500, 1)
    overrides = {PREFIX_DIGEST_HEADER: None} if fault == "another_file_without_digest" else {}
    response = upload.resume_request(update_id, content, 2000, overrides)
    assert response.problem == (409, "upload_offset_mismatch")
    assert upload.get_offset() == 0
    assert upload.resume_request(update_id, content, 0).status == 200
    upload.assert_stored(update_id, content)


@pytest.mark.parametrize("mask", [0x01, 0x40], ids=["finite", "infinite"])
def test_bit_that_flips_during_a_request_makes_it_retryable(upload_cluster, mask):
    upload, update_id = Upload(upload_cluster), uuid.uuid4().hex
    content = upload.encode_file(1.0)
    with upload.start_request(update_id, content, 2000) as connection:
        wait_until(lambda: upload.get_offset() == 2000)
        upload.flip_bits(1503, mask)  # The exponent of a value.
        connection.sendall(content[2000:])
        assert read_response(connection).problem == (503, "unavailable")
    assert (upload.member.get_receipt(update_id), upload.get_offset()) == (None, 0)


def test_concurrent_requests_of_one_upload_id_do_not_share_bytes(upload_cluster):
    upload, first_id, second_id = Upload(upload_cluster), uuid.uuid4().hex, uuid.uuid4().hex
    first = upload.encode_file(0.5)
    second = first[:1000] + upload.encode_file(-0.5)[1000:]
    with upload.start_request(first_id, first, 2000) as connection:
        wait_until(lambda: upload.get_offset() == 2000)
        assert upload.resume_request(second_id, second, 1000).status == 200
        connection.sendall(first[2000:])
        assert read_response(connection).status == 200
    upload.assert_stored(first_id, first)
    upload.assert_stored(second_id, second)
