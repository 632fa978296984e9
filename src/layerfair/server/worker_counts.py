"""How many worker processes a server runs."""

from layerfair._support.cpus import count_usable_cpus
from layerfair.config import ServerConfig
from layerfair.tensors import ModelSchema

_MAX_HTTP_WORKERS = 8
_MAX_COMPUTE_WORKERS = 32
# A smaller share of the model does not repay a further process.
_MIN_WORKER_VALUES = 16384


def _count_cpus(config: ServerConfig) -> int:
    return min(config.cpu_count or count_usable_cpus(), count_usable_cpus())


def choose_http_worker_count(config: ServerConfig) -> int:
    return config.http_worker_count or min(_MAX_HTTP_WORKERS, max(1, _count_cpus(config) // 2))


def choose_stand_in_thread_count(config: ServerConfig) -> int:
    return max(1, _count_cpus(config) // 2)


def choose_compute_worker_count(config: ServerConfig, schema: ModelSchema) -> int:
    """Return the number for one model. Each model has its own workers."""
    useful_count = max(2, schema.coordinate_count // (len(config.servers) * _MIN_WORKER_VALUES))
    return config.compute_worker_count or min(
        _MAX_COMPUTE_WORKERS, _count_cpus(config), useful_count
    )
