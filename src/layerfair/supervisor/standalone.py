"""The SQLite database of a single server, which has no peer to recover from."""

from layerfair._support.files import create_directory, delete_file, sync_path
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.metadata.sqlite import create_database, upgrade_database
from layerfair.supervisor.stores import get_sqlite_path


def check_database(config: ServerConfig) -> None:
    if not get_sqlite_path(config).exists() and not config.bootstrap_marker_path.exists():
        raise ConfigurationError(
            f"{get_sqlite_path(config)} is missing, and this server has run before. Starting "
            "again at version 0 would give members a different model under a version that they "
            f"already have. Mount or restore {config.data_directory}, or restore a backup"
        )


def prepare_database(config: ServerConfig) -> None:
    check_database(config)
    path = get_sqlite_path(config)
    if not path.exists():
        create_directory(path.parent)
        create_database(path)
        sync_path(path.parent)
    upgrade_database(path)
    delete_file(config.bootstrap_marker_path)
