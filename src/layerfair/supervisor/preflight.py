"""Start-up checks of a server directory. They change nothing."""

import ctypes
from multiprocessing.sharedctypes import RawValue

from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.supervisor.etcd_process import check_etcd
from layerfair.supervisor.etcd_versions import check_cluster_version, read_disk_version
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.standalone import check_database
from layerfair.tls.contexts import check_own_certificate, create_api_context


def _check_shared_memory() -> None:
    try:
        RawValue(ctypes.c_byte)
    except OSError as error:
        raise ConfigurationError(
            f"cannot allocate shared memory: {error.strerror}; mount a writable tmpfs at /dev/shm"
        ) from error


def _check_etcd_executable(config: ServerConfig) -> None:
    try:
        check_etcd(config)
    except OSError as error:
        raise ConfigurationError(f"cannot run etcd_executable: {error}") from error


def check_server_directory(config: ServerConfig) -> None:
    for path in (config.initial_model_path, config.schema_path, config.bootstrap_path):
        if not path.is_file():
            raise ConfigurationError(f"{path} is missing; copy the whole server directory")
    _check_shared_memory()
    create_api_context(config)
    check_own_certificate(config)
    if len(config.servers) > 1:
        _check_etcd_executable(config)
    else:
        check_database(config)


async def check_etcd_compatibility(config: ServerConfig) -> None:
    """Refuse an etcd version that cannot join the reachable servers."""
    if len(config.servers) == 1:
        return
    peers = Peers(config)
    try:
        peer_versions = await peers.fetch_etcd_versions()
        check_cluster_version(check_etcd(config), read_disk_version(config), peer_versions)
    finally:
        await peers.close()
