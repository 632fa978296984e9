"""A network namespace and an ext4 filesystem for each server. Needs root on Linux.

The calling process must run under `UNSHARE_COMMAND`. Addresses, rules and mounts then exist only
for it, and the kernel removes them and kills the servers when it exits.
"""

import errno
import fcntl
import json
import os
import shutil
import struct
import subprocess
from collections import Counter
from pathlib import Path

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
DISK_BYTES = 2**30
MEMBER_ADDRESS = "192.0.2.254"
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*arguments, input_text=None):
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def can_create_namespaces():
    tools = ("unshare", "nsenter", "ip", "ss", "tc", "nft", "mkfs.ext4", "fsfreeze")
    return (
        all(map(shutil.which, tools))
        and os.access("/dev/loop-control", os.W_OK)
        and subprocess.run([*UNSHARE_COMMAND, "nft", "list", "tables"], check=False).returncode == 0
    )


def find_libfaketime():
    directories = [*os.environ.get("LD_LIBRARY_PATH", "").split(":"), "/usr/lib"]
    patterns = ("faketime/libfaketimeMT.so.1", "*/faketime/libfaketimeMT.so.1")
    paths = (p for d in directories if d for pattern in patterns for p in Path(d).glob(pattern))
    return next(paths, None)


def get_server_address(server_index):
    return f"192.0.2.{server_index + 1}"


def create_bridge():
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "link", "add", "name", "bridge0", "type", "bridge")
    run_command("ip", "address", "add", f"{MEMBER_ADDRESS}/24", "dev", "bridge0")
    run_command("ip", "link", "set", "bridge0", "up")


class Network:
    """One server's namespace, connected to the bridge."""

    def __init__(self, directory, server_index):
        self.address = get_server_address(server_index)
        path, link = directory / f"network-{server_index}", f"veth{server_index}"
        path.touch()
        self._link = link
        self._limit_counts = Counter()  # By `is_incoming`.
        self.command_prefix = ["nsenter", f"--net={path}"]
        run_command("unshare", f"--net={path}", "true")
        run_command("ip", "link", "add", "name", link, "type", "veth", "peer", "name", "eth0")
        run_command("ip", "link", "set", "eth0", "netns", path)
        run_command("ip", "link", "set", link, "master", "bridge0", "up")
        commands = f"link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\n"
        run_command(*self.command_prefix, "ip", "-batch", "-", input_text=commands)

    def drop_packets(self, incoming=None, outgoing=None, action="drop"):
        """Drop the packets that match the nftables expressions."""
        chains = [
            f"chain {hook} {{ type filter hook {hook} priority 0; {match} counter {action}; }}"
            for hook, match in (("input", incoming), ("output", outgoing))
            if match
        ]
        ruleset = "table ip faults {\n" + "\n".join(chains) + "\n}\n"
        run_command(*self.command_prefix, "nft", "-f", "-", input_text=ruleset)

    def redirect_connections(self, proxy_ports):
        """Reset connections to each (address, port), and send new ones to its proxy port."""
        commands = [
            "add table ip proxy",
            "add chain ip proxy redirects { type nat hook output priority -100; }",
            "add chain ip proxy resets { type filter hook output priority 0; }",
        ]
        for (address, port), proxy_port in proxy_ports.items():
            match = f"ip daddr {address} tcp dport {port}"
            commands += [
                f"add rule ip proxy redirects {match} dnat to {MEMBER_ADDRESS}:{proxy_port}",
                f"add rule ip proxy resets {match} reject with tcp reset",
            ]
        run_command(*self.command_prefix, "nft", "-f", "-", input_text="\n".join(commands))

    def count_dropped_packets(self):
        ruleset = json.loads(run_command(*self.command_prefix, "nft", "-j", "list", "ruleset"))
        rules = [item["rule"] for item in ruleset["nftables"] if "rule" in item]
        return sum(
            e["counter"]["packets"] for rule in rules for e in rule["expr"] if "counter" in e
        )

    def limit_rate(self, rate_kbit, queue_milliseconds, is_incoming, destination=None, port=None):
        """Queue the packets to `destination` that have `port` at either end. None matches any."""
        self._limit_counts[is_incoming] += 1
        number = self._limit_counts[is_incoming]
        commands = ["qdisc add {} root handle 1: htb"] if number == 1 else []
        commands += [
            f"class add {{}} parent 1: classid 1:{number} htb rate 10gbit quantum 65536",
            f"qdisc add {{}} parent 1:{number} tbf rate {rate_kbit}kbit burst 16kb "
            f"latency {queue_milliseconds}ms",
        ]
        for field in ("sport", "dport"):
            match = f"match ip dst {destination or '0.0.0.0/0'}"
            match += f" match ip {field} {port} 0xffff" if port else ""
            commands.append(f"filter add {{}} parent 1: protocol ip u32 {match} flowid 1:{number}")
        self._run_traffic_control(is_incoming, commands)

    def count_throttled_packets(self):
        outputs = [self._run_traffic_control(key, ["qdisc show {}"]) for key in self._limit_counts]
        queues = [queue for output in outputs for queue in json.loads(output)]
        return sum(queue["packets"] for queue in queues if queue["kind"] == "tbf")

    def _run_traffic_control(self, is_incoming, commands):
        """Run `tc` on the link's sending end. Each command has a placeholder for the device."""
        prefix, device = ([], self._link) if is_incoming else (self.command_prefix, "eth0")
        script = "".join(command.format(f"dev {device}") + "\n" for command in commands)
        return run_command(*prefix, "tc", "-s", "-j", "-batch", "-", input_text=script)

    def heal(self):
        while self._limit_counts:
            self._run_traffic_control(self._limit_counts.popitem()[0], ["qdisc del {} root"])
        run_command(*self.command_prefix, "nft", "flush", "ruleset")


class Disk:
    """A loop-mounted filesystem."""

    def __init__(self, directory, server_index):
        self._image_path = directory / f"disk-{server_index}.ext4"
        self.mount_point = directory / f"disk-{server_index}"
        self._filler_path = self.mount_point / "filler"
        self.mount_point.mkdir()
        with self._image_path.open("wb") as image:
            image.truncate(DISK_BYTES)
        run_command("mkfs.ext4", "-q", "-m", "0", self._image_path)
        self._mount()

    def fill(self, free_bytes=0):
        """Allocate all but `free_bytes`, and return the free space."""
        with self._filler_path.open("ab") as filler:
            size = shutil.disk_usage(self.mount_point).free - free_bytes
            while size >= 1024:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                size = min(size // 2, shutil.disk_usage(self.mount_point).free - free_bytes)
        return shutil.disk_usage(self.mount_point).free

    def free_space(self):
        self._filler_path.unlink()

    def freeze(self):
        run_command("fsfreeze", "--freeze", self.mount_point)

    def unfreeze(self):
        run_command("fsfreeze", "--unfreeze", self.mount_point)

    def cut_power(self):
        """Stop the filesystem without a flush, so that unsynced writes are lost at `remount`."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            (self.mount_point / "unsynced").write_text("unsynced")
            flags = struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def remount(self):
        """Return whether the unsynced write of `cut_power` was lost."""
        run_command("umount", self.mount_point)
        self._mount()
        path = self.mount_point / "unsynced"
        is_lost = not path.exists() or path.read_text() != "unsynced"
        path.unlink(missing_ok=True)
        return is_lost

    def _mount(self):
        run_command("mount", "-o", "loop", self._image_path, self.mount_point)
