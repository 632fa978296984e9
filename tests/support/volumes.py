"""Give a server a file system of its own, which a test can fill, or corrupt on the device."""

import mmap
import os
import shutil
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest


@dataclass
class Volume:
    server: object
    image_path: Path
    _mount_command: list

    def get_directory(self):
        """Return the data directory of the running server."""
        return Path(f"/proc/{self.server.pid}/root{self.server.data_directory}")

    def run_script(self, script):
        """Run a shell script in the data directory of the stopped server."""
        command = ["sh", "-c", f'cd "$0" && {script}', self.server.data_directory]
        subprocess.run([*self._mount_command, *command], check=True)

    def flip_bit(self, content):
        """Flip a bit in each copy of `content` on the device, but not in the page cache."""
        with self.image_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as image:
            assert image.find(content, 0) >= 0
            while (offset := image.find(content, 0)) >= 0:
                image[offset] ^= 1


def mount_volume(server, image_path, size="128M", directory=None):
    """Make the server start on an ext4 image. The mount ends with its mount namespace."""
    if not (shutil.which("mkfs.ext4") and os.access("/dev/loop-control", os.W_OK)):
        pytest.skip("needs e2fsprogs and loop devices")
    directory = directory or server.data_directory
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["truncate", f"--size={size}", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path], check=True)
    script = 'mount -o loop "$1" "$2" && shift 2 && exec "$@"'
    mount = ["unshare", "--mount", "sh", "-c", script, "sh", image_path, directory]
    if subprocess.run([*mount, "true"], check=False).returncode:
        pytest.skip("the kernel cannot mount an image")
    server.command = [*mount, *server.command]
    return Volume(server, image_path, mount)


def mount_shared_memory(server, script="true"):
    """Make the server start in a mount namespace with a private `/dev/shm`, after `script`."""
    script = f'mount -t tmpfs -o size=16M tmpfs /dev/shm && {script} && exec "$@"'
    mount = ["unshare", "--mount", "sh", "-c", script, "sh"]
    if subprocess.run([*mount, "true"], check=False).returncode:
        pytest.skip("needs permission to mount a file system")
    server.command = [*mount, *server.command]


def run_in_mount_namespace(server, *command):
    assert os.readlink(f"/proc/{server.pid}/ns/mnt") != os.readlink("/proc/self/ns/mnt")
    subprocess.run(["nsenter", f"--target={server.pid}", "--mount", *command], check=True)


@contextmanager
def mount_memory_directory(directory, size_bytes):
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", directory]
    ).returncode:
        pytest.skip("needs permission to mount a file system")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
