"""A small PyTorch task and its cluster."""

import pytest

from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings

torch = pytest.importorskip("torch")
adapter = pytest.importorskip("layerfair.torch")
nn = torch.nn

GENERATOR = torch.Generator().manual_seed(0)
FEATURES = torch.randn(256, 8, generator=GENERATOR)
LABELS = (FEATURES.sum(dim=1) > 0).long()


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.frozen = nn.Linear(8, 8).requires_grad_(False)
        self.norm = nn.BatchNorm1d(8)
        self.encoder, self.decoder = nn.Linear(8, 8), nn.Linear(8, 8)
        self.decoder.weight = self.encoder.weight
        self.head = nn.Linear(8, 2)
        self.register_buffer("scale", torch.tensor([1.5]))

    def forward(self, features):
        hidden = self.norm(self.frozen(features.to(self.scale.dtype) * self.scale))
        return self.head(hidden + self.decoder(self.encoder(hidden).tanh()))


def train(model):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    for _ in range(4):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(FEATURES).float(), LABELS).backward()
        optimizer.step()


def evaluate(model):
    return adapter.evaluate_classifier(model, [(FEATURES, LABELS)])


def create_cluster(directory, model, local_tensors=(), **settings):
    path = directory / "initial.safetensors"
    adapter.save_initial_model(model, path, local_tensors=local_tensors)
    rounds = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2, **settings)
    return LocalCluster.create(directory, path, 1, ["a", "b"], rounds=rounds, cpu_count=2)
