"""The code of earlier releases, and the data that they wrote (see `upgrade/write_fixtures.py`)."""

import io
import json
import re
import struct
import subprocess
import tarfile
from functools import cache
from pathlib import Path

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.config import PORT_NAMES
from layerfair.metadata.checksums import add_checksum
from layerfair.supervisor.disk_proof import PositionCopies

REPOSITORY = Path(__file__).parents[2]
COMMIT_BY_RELEASE = {
    "0.1.0": "44ed8d9",
    "0.2.0": "328eec1",
    "0.3.0": "ce98c64",
    "0.4.0": "cd14299",
    "0.5.0": "e91ea723",
}
# The only checksummed metadata values that contain a port.
_MACHINE_RECORD = re.compile(rb'(?s)\xfc\xfd\xfe\xfb.{8}(\{"url":"([^"]*)"[^}]*\})')
_VARINT = rb"[\x80-\xff]*[\x00-\x7f]"


def extract_release(release, directory):
    """Return the environment in which Python imports the released package."""
    command = ["git", "archive", COMMIT_BY_RELEASE[release], "src", "examples"]
    content = subprocess.run(command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE).stdout
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        archive.extractall(directory, filter="data")
    return {"PYTHONPATH": str(directory / "src")}


def extract_fixture(release, name, directory):
    path = REPOSITORY / "tests/upgrade/fixtures" / release / f"{name}.tar.xz"
    with tarfile.open(path) as archive:
        archive.extractall(directory, filter="data")


def open_released_cluster(release, directory, server_count):
    """Return a stopped cluster on free ports, and the responses that it gave before."""
    extract_fixture(release, f"servers-{server_count}", directory)
    deployment = Deployment(directory / "deployment")
    reservations = _reserve_five_digit_ports(server_count)
    replacements, machine_keys = {}, {}
    for config, new_port in zip(deployment.load_server_configs(), reservations, strict=True):
        old_port = config.address.base_port
        machine_keys[b"https://127.0.0.1:%d" % new_port] = f"cluster/machine/{config.address.name}"
        replacements[b"base_port = %d" % old_port] = b"base_port = %d" % new_port
        for offset in range(len(PORT_NAMES)):
            old, new = (b"127.0.0.1:%d" % (port + offset) for port in (old_port, new_port))
            assert len(old) == len(new), "binary files are edited in place"
            replacements[old] = new
    pattern = re.compile(b"|".join(map(re.escape, replacements)))
    for path in filter(Path.is_file, deployment.directory.rglob("*")):
        content, count = pattern.subn(lambda match: replacements[match[0]], path.read_bytes())
        if count:
            content = _MACHINE_RECORD.sub(
                lambda match: add_checksum(machine_keys[match[2]], match[1]), content
            )
            if path.suffix == ".wal":
                content = _update_wal_checksums(content)
            elif path.suffix == ".sqlite-wal":
                content = _update_sqlite_wal_checksums(content)
            elif path.suffix == ".snap":
                content = _update_snapshot_checksum(content)
            path.write_bytes(content)
    for config in deployment.load_server_configs():  # An earlier run may have used this path.
        PositionCopies(config).memory_path.unlink(missing_ok=True)
        # These describe the database's inode and content, which the new ports have changed.
        for name in ("provenance-v1.json", "content-digest-v1.json"):
            (config.metadata_directory / name).unlink(missing_ok=True)
    expected = json.loads((directory / "expected.json").read_bytes())
    return LocalCluster(deployment, reservations.values()), expected


def _reserve_five_digit_ports(block_count):
    while min(reservations := reserve_free_blocks(block_count)) < 10_000:
        for reservation in reservations.values():
            reservation.close()
    return reservations


def _update_wal_checksums(content):
    """Re-encode an etcd log: 8-byte aligned protobuf records of type, running CRC-32C and data."""
    output, offset, checksum = bytearray(), 0, 0
    while size := int.from_bytes(content[offset : offset + 7], "little"):
        record = content[offset + 8 : offset + 8 + size]
        offset += 8 + size + -size % 8
        fields = re.fullmatch(rb"(?s)(\x08.\x10)%b(\x1a%b(.*))?" % (_VARINT, _VARINT), record)
        checksum = _update_crc32c(checksum, fields[3] or b"")
        record = fields[1] + _encode_varint(checksum) + (fields[2] or b"")
        padding_size = -len(record) % 8
        header = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
        output += struct.pack("<Q", header) + record + bytes(padding_size)
    return output


def _update_snapshot_checksum(content):
    """Re-encode an etcd snapshot: a protobuf message of a CRC-32C and its data."""
    fields = re.fullmatch(rb"(?s)\x08%b(\x12%b(.*))" % (_VARINT, _VARINT), content)
    return b"\x08" + _encode_varint(_update_crc32c(0, fields[2])) + fields[1]


def _update_sqlite_wal_checksums(content):
    """Recompute the running checksum of each frame that has the salt of the log's header."""
    magic, page_size, salt, first, second = struct.unpack_from(">I4xI4x8sII", content)
    output, word_format = bytearray(content), ">II" if magic & 1 else "<II"
    for offset in range(32, len(content), 24 + page_size):
        frame = content[offset : offset + 24 + page_size]
        if frame[8:16] != salt:
            break
        for even, odd in struct.iter_unpack(word_format, frame[:8] + frame[24:]):
            first = (first + even + second) & 0xFFFFFFFF
            second = (second + odd + first) & 0xFFFFFFFF
        struct.pack_into(">II", output, offset + 16, first, second)
    return output


def _encode_varint(value):
    return (
        bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _encode_varint(value >> 7)
    )


@cache
def _compute_crc32c_entry(value):
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


def _update_crc32c(checksum, data):
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum = _compute_crc32c_entry((checksum ^ byte) & 255) ^ checksum >> 8
    return checksum ^ 0xFFFFFFFF
