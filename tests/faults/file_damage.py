"""The kinds of file in a server's directory, and the ways to damage them."""

import os
import re
import subprocess

DAMAGES = ("flip", "truncate", "delete", "revert")

# Paths are relative to the server directory.
PATTERN_BY_KIND = {
    "position": r"position-v1\.json",
    "identity": r"data/deployment\.json",
    "addresses": r"data/addresses\.json",
    "revocations": r"data/revoked\.crl",
    "record": r"data/metadata/record\.json",
    "provenance": r"data/metadata/provenance-v1\.json",
    "content-digest": r"data/metadata/content-digest-v1\.json",
    "checkpoint": r"data/metadata/checkpoint-v1\.json",
    "etcd-version": r"data/metadata/etcd-version-v1",
    "etcd-log": r"data/metadata/etcd/member/wal/\S+\.wal",
    "etcd-next-log": r"data/metadata/etcd/member/wal/\d\.tmp",
    "etcd-snapshot": r"data/metadata/etcd/member/snap/\S+\.snap",
    "etcd-database": r"data/metadata/etcd/member/snap/db",
    "index": r"data/archive-index-v1\.sqlite",
    "index-log": r"data/archive-index-v1\.sqlite-wal",
    "index-memory": r"data/archive-index-v1\.sqlite-shm",
    "shards": r"data/shards-v1/sealed/.+",
    "cached-models": r"data/scratch/models/.+",
    "scratch": r"data/scratch/(disk-probe|member-limits)",
    "all": r"position-v1\.json|data/.+",
}

# These exist only during a write, a round or a repair, and are damaged only as part of "all".
_TRANSIENT_PATTERN = "|".join(
    [
        r"data/(metadata/)?\.[^/]+",
        r"data/metadata\.discarded/.+",
        r"data/metadata/retained-database-v1",  # Otherwise a hard link to "etcd-database".
        r"data/metadata/(rebuilt|unused)-member-v1/.+",
        r"data/metadata/(unproven-peer|withdrawn)-v1-[-\d]+",  # Unused after the next quorum.
        r"data/metadata/etcd/member/(wal\.tmp/.+|wal/.+\.broken)",
        r"data/metadata/etcd/member/snap/(.+\.snap\.db|.+\.broken|tmp\d+|db\.tmp\..+)",
        r"data/archive-index-v1\.sqlite-(replacement.*|journal)",
        r"data/shards-v1/(incoming|damaged)/.+",
        r"data/spare-shards/.+",
        r"data/scratch/(uploads|finished-uploads|decoded|sketches|jobs)/.+",
    ]
)


def list_files(directory, kind):
    """Return the relative paths of the files of `kind` in a server directory or a copy of one."""
    names = (
        os.path.relpath(os.path.join(parent, name), directory)
        for parent, _, file_names in os.walk(directory)
        for name in file_names
    )
    return sorted(name for name in names if re.fullmatch(PATTERN_BY_KIND[kind], name))


def list_unknown_files(directory):
    patterns = [pattern for kind, pattern in PATTERN_BY_KIND.items() if kind != "all"]
    known_pattern = "|".join([*patterns, _TRANSIENT_PATTERN])
    return [name for name in list_files(directory, "all") if not re.fullmatch(known_pattern, name)]


def copy_files(source_directory, target_directory, kind):
    """Overwrite the files in place, and delete those of `kind` that the source lacks."""
    target_directory.mkdir(parents=True, exist_ok=True)
    names = list_files(source_directory, kind)
    for name in set(list_files(target_directory, kind)).difference(names):
        (target_directory / name).unlink()
    if names:
        command = ["cp", "--sparse=always", "--parents", *names, target_directory]
        subprocess.run(command, cwd=source_directory, check=True)


def read_used_bytes(path):
    """Omit the zeros with which etcd and SQLite preallocate."""
    return path.read_bytes().rstrip(b"\0")


def read_files(directory, kind):
    return {name: read_used_bytes(directory / name) for name in list_files(directory, kind)}


def damage_file(path, damage, generator):
    """Return a description of the change, which affects the used part if the file has one."""
    size = len(read_used_bytes(path)) or path.stat().st_size
    if damage == "delete":
        path.unlink()
        return "deleted"
    if size == 0:
        return "empty"
    if damage == "truncate":
        # The last writes are those that other servers are most likely to lack.
        new_size = generator.choice([0, generator.randrange(size), max(0, size - 2000)])
        os.truncate(path, new_size)
        return f"truncated from {size} to {new_size} bytes"
    offsets = generator.sample(range(size), min(size, generator.choice([1, 32])))
    with path.open("r+b", buffering=0) as file:
        for offset in offsets:
            (byte,) = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([byte ^ 1 << generator.randrange(8)]), offset)
    return f"{len(offsets)} bits flipped, the first at offset {offsets[0]} of {size}"
