"""Jobs of two ranks record the averaged gradient, or fail on every rank with the cause."""

import os
import subprocess
import sys

import pytest
from support.commands import run_command
from support.gradients import create_model
from support.torch_models import adapter, create_cluster, evaluate

from layerfair.errors import ConfigurationError

RANK_PROGRAM = """
import sys, pytest
from support.gradients import *
from support.torch_models import *
from torch.distributed import fsdp
from torch.distributed.optim import ZeroRedundancyOptimizer
from layerfair import LayerfairError

kit, rendezvous_path, rank = *sys.argv[1:3], int(sys.argv[3])
torch.distributed.init_process_group("gloo", f"file://{rendezvous_path}", rank=rank, world_size=2)
sharded_models = [fsdp.FullyShardedDataParallel(create_model(), device_id=torch.device("cpu"))]
if hasattr(fsdp, "fully_shard"):
    sharded_models.append(fsdp.fully_shard(create_model()))
for model in sharded_models:
    with pytest.raises(LayerfairError, match="FSDP.*DistributedDataParallel"):
        next(adapter.iterate_rounds(kit, model, evaluate, distributed=True))
with pytest.raises(LayerfairError, match="does not match the published model"):
    next(adapter.iterate_rounds(kit, nn.Linear(2, 2), evaluate, distributed=True))

def add_noise(update):
    raise ZeroDivisionError("no noise")

with pytest.raises(LayerfairError if rank else ZeroDivisionError, match="no noise"):
    adapter.run_member(kit, create_model(), train, evaluate, distributed=True, add_noise=add_noise)

def evaluate_or_raise(model):
    return 1 / 0 if rank in failing_ranks else evaluate(model)

for failing_ranks in ([0], [1], [0, 1]):
    error_type = ZeroDivisionError if rank in failing_ranks else LayerfairError
    with pytest.raises(error_type, match="by zero|on another rank") as raised:
        adapter.run_member(kit, create_model(), train, evaluate_or_raise, distributed=True)
    torch.distributed.barrier()  # Both processes survive, and keep their tracebacks.

reference, uploads = Reference(create_model()), capture_uploads(pytest.MonkeyPatch())
reference.train_epoch(torch.optim.Adam(reference.model.parameters()))
model = nn.parallel.DistributedDataParallel(create_model(), gradient_as_bucket_view=True)

def train_partition(optimizer):
    for features, labels in BATCHES:
        optimizer.zero_grad()
        compute_loss(model, (features[rank::2], labels[rank::2])).backward()
        optimizer.step()

options = {"distributed": True, "once": True, "upload_dtype": "float32"}
for _ in adapter.iterate_rounds(kit, model, evaluate, settings=(settings := {"a": 1}), **options):
    assert settings == {"a": 2}
    train_partition(torch.optim.Adam(model.parameters()))
assert settings == {"a": 1}
assert len(uploads) == (rank == 0)
for upload in uploads:
    reference.check_gradient(upload)

model = nn.parallel.DistributedDataParallel(create_model())
with adapter.record_update(model) as update:
    train_partition(ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam))
reference.check_gradient(update.delta)
torch.distributed.destroy_process_group()
"""


def test_two_ranks_refuse_sharded_modules_and_send_the_gradient_of_all_rows(tmp_path):
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "GLOO_SOCKET_IFNAME": "lo"}
    with create_cluster(tmp_path, create_model()) as cluster:
        run_command(cluster.admin_kit, "member", "settings", "a=2")
        command = [sys.executable, "-c", RANK_PROGRAM, cluster.member_kits["a"], tmp_path / "ranks"]
        processes = [subprocess.Popen([*command, rank], env=environment) for rank in "01"]
        try:
            assert [process.wait(120) for process in processes] == [0, 0]
        finally:
            for process in processes:
                process.kill()


def test_distributed_needs_a_process_group(tmp_path):
    kit_directory = create_cluster(tmp_path, create_model()).member_kits["a"]
    with pytest.raises(ConfigurationError, match=r"distributed=True needs a process group"):
        next(adapter.iterate_rounds(kit_directory, create_model(), evaluate, distributed=True))
