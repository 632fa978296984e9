"""Add named models to a test cluster."""

import numpy as np
from support.commands import run_command
from support.raw_api import RawApi

from layerfair.protocol.models import add_model_prefix
from layerfair.tensors.model_file import write_model


def create_weights(row_count=8, seed=1):
    generator = np.random.default_rng(seed)
    shapes = {"encoder.weight": (row_count, 24), "head.weight": (3, row_count)}
    return {name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()}


def add_model(cluster, name, *options, weights=None, expected_code=0):
    write_model(weights or create_weights(), path := cluster.directory / f"{name}.safetensors")
    arguments = ("models", "add", name, path, *options)
    return run_command(cluster.admin_kit, *arguments, expected_code=expected_code)


class ModelApi(RawApi):
    def __init__(self, kit_directory, model_name, server_index=0):
        super().__init__(kit_directory, server_index)
        self.model_name = model_name

    def start_request(self, method, path, *arguments):
        return super().start_request(method, add_model_prefix(path, self.model_name), *arguments)


def connect_to_model(cluster, model_name, server_index=0):
    return [ModelApi(kit, model_name, server_index) for kit in cluster.member_kits.values()]
