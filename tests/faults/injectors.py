"""Faults of single servers. Each is a context manager that asserts that its fault fired."""

import email.utils
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil
from faults.namespaces import find_libfaketime, run_command
from faults.testbed import RECOVERY_TIMEOUT_SECONDS, RESERVED_DISK_BYTES, get_name
from support.cluster import wait_until
from support.processes import has_exited, list_processes

_CLOCK_OFFSETS_SECONDS = (-3600, -30, 30, 3600, 3 * 86400)


def kill_running_server(server):
    assert server.is_running(), f"{get_name(server)} was not running before it was killed"
    server.kill()
    assert not server.is_ready()


def pause_running_server(server):
    server.pause()
    wait_until(lambda: psutil.Process(server.pid).status() == psutil.STATUS_STOPPED, interval=0.005)


def copy_data_directory(testbed, server):
    """Take a crash-consistent copy, as a disk snapshot does."""
    copy = testbed.directory / "copies" / get_name(server)
    shutil.rmtree(copy, ignore_errors=True)
    copy.parent.mkdir(exist_ok=True)
    pause_running_server(server)
    time.sleep(0.1)  # System calls that were in progress finish first.
    try:
        run_command("cp", "-a", "--sparse=always", server.data_directory, copy)
    finally:
        server.resume()
    return copy


def restore_data_directory(server, copy):
    assert list_shards(server.data_directory) != list_shards(copy), "the copy is not older"
    shutil.rmtree(server.data_directory)
    run_command("cp", "-a", "--sparse=always", copy, server.data_directory)
    run_command("sync", "--file-system", server.data_directory)


def wipe_server(server):
    assert list_shards(server.data_directory), f"{get_name(server)} had no shard to lose"
    server.wipe()
    assert not any(server.data_directory.iterdir())


def list_shards(data_directory):
    return sorted(path.name for path in (data_directory / "shards-v1" / "sealed").iterdir())


@contextmanager
def repeat_in_background(action):
    stop_event = threading.Event()

    def repeat_action():
        action()
        while not stop_event.wait(0.05):
            action()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_action)
        try:
            yield
        finally:
            stop_event.set()
            future.result()


@contextmanager
def inject_kill(testbed, server, generator):
    kill_running_server(server)
    yield
    server.start()


@contextmanager
def inject_pause(testbed, server, generator):
    pause_running_server(server)
    yield
    server.resume()


@contextmanager
def inject_process_kill(kind, testbed, server, generator):
    process = generator.choice(wait_until(lambda: list_processes(server, kind)))
    process.kill()
    wait_until(lambda: has_exited(process), interval=0.005)
    force_helper_use(kind, server)
    yield
    if kind == "control":
        wait_until(lambda: not server.is_running())
        server.start()  # As a service manager would. The server itself replaces any other process.


@contextmanager
def inject_process_pause(kind, testbed, server, generator):
    process = generator.choice(wait_until(lambda: list_processes(server, kind)))
    process.suspend()
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED, interval=0.005)
    force_helper_use(kind, server)
    yield
    with suppress(psutil.NoSuchProcess):  # The server may have replaced it.
        process.resume()


def force_helper_use(kind, server):
    """Kill a worker if `kind` is a process that matters only while a worker starts."""
    if kind in ("fork_server", "resource_tracker"):
        list_processes(server, "http_worker")[0].kill()


@contextmanager
def inject_power_loss(testbed, server, generator):
    pause_running_server(server)  # A machine without power cannot react to its disk's errors.
    testbed.disks[server].cut_power()
    kill_running_server(server)
    yield
    assert testbed.disks[server].remount(), "the power loss kept an unsynced write"
    server.start()


@contextmanager
def inject_empty_disk(testbed, server, generator):
    """In half of the cases the server also crashes while it rejoins."""
    crash_delay = generator.choice([None, generator.uniform(1, 5)])
    wipe_server(server)
    yield
    server.start()
    if crash_delay:
        time.sleep(crash_delay)
        server.kill()
        server.start()


@contextmanager
def inject_old_disk(testbed, server, generator):
    """Restore a copy that is seconds old, or the copy from this server's previous such fault."""
    copy = testbed.directory / "copies" / get_name(server)
    is_copy_reused, delay = generator.random() < 0.5, generator.uniform(0, 2)
    if not (is_copy_reused and copy.exists()):
        copy = copy_data_directory(testbed, server)
        wait_until(lambda: set(list_shards(server.data_directory)) - set(list_shards(copy)))
        time.sleep(delay)
    kill_running_server(server)
    restore_data_directory(server, copy)
    yield
    server.start()


@contextmanager
def inject_corrupt_fragments(testbed, server, generator):
    """Flip a bit in, or truncate, every shard, and wait until no committed one is damaged."""
    is_truncated, offset_share = generator.random() < 0.3, generator.random()
    damaged_contents = {}

    def read_shard(path):
        try:
            return path.read_bytes()
        except FileNotFoundError:
            return None

    for name in list_shards(server.data_directory):
        path = server.data_directory / "shards-v1" / "sealed" / name
        try:
            with path.open("r+b") as file:
                content = bytearray(file.read())
                offset = int(offset_share * len(content))
                if is_truncated:
                    del content[offset:]
                    file.truncate(offset)
                else:
                    content[offset] ^= 0x40
                    file.seek(offset)
                    file.write(content[offset : offset + 1])
        except FileNotFoundError:
            continue  # Collected meanwhile.
        damaged_contents[path] = bytes(content)
    assert damaged_contents, f"{get_name(server)} had no shard to damage"
    yield

    def is_scrubbed():
        paths = [path for path, content in damaged_contents.items() if read_shard(path) == content]
        # An abandoned write has an intent and no object record, so no server rebuilds its shards.
        intent_ids = testbed.list_intent_ids(server)
        return all(path.stem in intent_ids for path in paths)

    wait_until(is_scrubbed, RECOVERY_TIMEOUT_SECONDS, interval=0.5)


@contextmanager
def inject_full_disk(testbed, server, generator):
    disk = testbed.disks[server]
    wait_until(lambda: disk.fill() < 8192)
    with repeat_in_background(disk.fill):  # Takes what garbage collection frees.
        yield
    disk.free_space()
    server.start()  # As a service manager would, if the server exited.


@contextmanager
def inject_low_disk(testbed, server, generator):
    assert testbed.disks[server].fill(RESERVED_DISK_BYTES * 3 // 4) < RESERVED_DISK_BYTES
    yield
    testbed.disks[server].free_space()


@contextmanager
def inject_slow_disk(testbed, server, generator):
    """Block all writes for up to 3 s at a time, with 50 ms between the stalls."""
    disk, stall_seconds = testbed.disks[server], generator.choice([0.3, 1, 3])
    write_seconds = []

    def measure_write():
        start = time.monotonic()
        (disk.mount_point / "probe").write_bytes(b"probe")
        write_seconds.append(time.monotonic() - start)

    def stall_disk():
        probe = threading.Thread(target=measure_write)
        disk.freeze()
        try:
            probe.start()
            time.sleep(stall_seconds)
        finally:
            disk.unfreeze()
        probe.join()

    with repeat_in_background(stall_disk):
        yield
    assert max(write_seconds) > stall_seconds / 2


@contextmanager
def inject_clock_skew(testbed, server, generator):
    """Restart the server under libfaketime, step its wall clock, and later step it back."""
    offset = generator.choice(_CLOCK_OFFSETS_SECONDS)
    offset_path = testbed.directory / f"clock-{get_name(server)}"

    def set_offset(seconds):
        offset_path.with_suffix(".new").write_text(f"{seconds:+d}\n")
        offset_path.with_suffix(".new").replace(offset_path)

    def has_offset(seconds):
        if response := testbed.send_admin_request(server, "/healthz"):
            server_time = email.utils.parsedate_to_datetime(response.headers["Date"]).timestamp()
            return abs(server_time - time.time() - seconds) < 5
        return False

    set_offset(0)
    kill_running_server(server)
    server.start(
        {
            "LD_PRELOAD": str(find_libfaketime()),
            "FAKETIME_TIMESTAMP_FILE": str(offset_path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
    )
    server.wait_until_ready(RECOVERY_TIMEOUT_SECONDS)
    set_offset(offset)
    wait_until(lambda: has_offset(offset))
    yield
    set_offset(0)
    wait_until(lambda: has_offset(0))


@contextmanager
def drop_packets(testbed, server, incoming=None, outgoing=None):
    network = testbed.networks[server]
    network.drop_packets(incoming, outgoing)
    yield
    wait_until(network.count_dropped_packets)
    network.heal()


def format_addresses(testbed, servers):
    return "{ " + ", ".join(testbed.networks[server].address for server in servers) + " }"


def format_peer_addresses(testbed, server):
    return format_addresses(testbed, [other for other in testbed.servers if other is not server])


def format_ports(server):
    return f"{server.config.address.base_port}-{server.config.address.base_port + 5}"


def cut_off_server(testbed, server, other_servers):
    """Drop all packets between `server` and `other_servers`. Members still reach both."""
    addresses = format_addresses(testbed, other_servers)
    return drop_packets(testbed, server, f"ip saddr {addresses}", f"ip daddr {addresses}")


def inject_isolation(testbed, server, generator):
    return cut_off_server(testbed, server, [s for s in testbed.servers if s is not server])


def inject_one_way_partition(testbed, server, generator):
    """Drop all packets in one direction, or only the connections that one side opens."""
    peers, ports = format_peer_addresses(testbed, server), format_ports(server)
    rules = [
        {"incoming": f"ip saddr {peers}"},
        {"outgoing": f"ip daddr {peers}"},
        {"incoming": f"ip saddr {peers} tcp dport {ports}"},
        {"incoming": f"ip saddr {peers} tcp sport {ports}"},
    ]
    return drop_packets(testbed, server, **generator.choice(rules))


def inject_partial_partition(testbed, server, generator):
    """Cut the link to one other server. Both still reach all the rest."""
    other = generator.choice([other for other in testbed.servers if other is not server])
    return cut_off_server(testbed, server, [other])


def inject_blocked_peer_port(testbed, server, generator):
    """Heartbeats and stage requests arrive, but no other server can fetch or store data."""
    match = f"iifname eth0 tcp dport {server.config.address.peer_port}"
    return drop_packets(testbed, server, incoming=match)


def inject_lost_replies(testbed, server, generator):
    """Requests on open connections arrive and are executed, but no reply's data leaves."""
    match = f"oifname eth0 tcp sport {format_ports(server)} ip length > 80"
    return drop_packets(testbed, server, outgoing=match)
