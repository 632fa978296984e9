"""A PyTorch fraud model as a layerfair member, on synthetic transactions.

python examples/pytorch_fraud.py save-model initial.safetensors    # The operator, once.
python examples/pytorch_fraud.py train KIT_DIRECTORY               # Each member.
"""

import argparse
import zlib
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import layerfair.torch

FEATURE_COUNT = 24


def create_model():
    return nn.Sequential(
        nn.Linear(FEATURE_COUNT, 64),
        nn.BatchNorm1d(64),
        nn.ReLU(),
        nn.Linear(64, 32),
        nn.ReLU(),
        nn.Linear(32, 1),
    )


def create_loaders(seed, row_count=4096, batch_size=64):
    """Return (training, validation) loaders. Replace this function with your own data.

    About 8% of the rows are fraud. Members share one fraud pattern, and each varies it.
    """
    shared_pattern = torch.randn(FEATURE_COUNT, generator=torch.Generator().manual_seed(0))
    generator = torch.Generator().manual_seed(seed)
    pattern = shared_pattern + 0.3 * torch.randn(FEATURE_COUNT, generator=generator)
    features = torch.randn(row_count, FEATURE_COUNT, generator=generator)
    labels = (features @ pattern / pattern.norm() > 1.4).float()
    split_index = row_count * 3 // 4
    training = TensorDataset(features[:split_index], labels[:split_index])
    validation = TensorDataset(features[split_index:], labels[split_index:])
    return DataLoader(training, batch_size, shuffle=True), DataLoader(validation, 1024)


def train_member(kit_directory, round_count, once):
    training_loader, validation_loader = create_loaders(zlib.crc32(kit_directory.name.encode()))
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.2)

    def evaluate(model):
        return layerfair.torch.evaluate_classifier(model, validation_loader)

    # This line replaces `for epoch in range(epoch_count):`.
    for _version in layerfair.torch.iterate_rounds(
        kit_directory, model, evaluate, round_count=round_count, once=once
    ):
        for features, labels in training_loader:
            optimizer.zero_grad()
            logits = model(features).squeeze(1)
            nn.functional.binary_cross_entropy_with_logits(logits, labels).backward()
            optimizer.step()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("save-model").add_argument("model_path", type=Path)
    train_parser = commands.add_parser("train")
    train_parser.add_argument("kit_directory", type=Path)
    train_parser.add_argument("--rounds", type=int, help="default: run until interrupted")
    train_parser.add_argument("--once", action="store_true", help="send one update, for cron")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    if arguments.command == "save-model":
        layerfair.torch.save_initial_model(create_model(), arguments.model_path)
    else:
        train_member(arguments.kit_directory, arguments.rounds, arguments.once)


if __name__ == "__main__":
    main()
