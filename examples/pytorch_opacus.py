"""The member of pytorch_fraud.py with differentially private training. See docs/privacy.md.

python examples/pytorch_opacus.py save-model initial.safetensors    # The operator, once.
python examples/pytorch_opacus.py train KIT_DIRECTORY --epsilon 8   # Each member.
"""

import argparse
import copy
import json
import os
import zlib
from pathlib import Path

import torch
from opacus import PrivacyEngine
from pytorch_fraud import FEATURE_COUNT, create_loaders
from torch import nn

import layerfair.torch

DELTA = 1e-5


def create_model():
    """Return a model without BatchNorm, whose statistics would be uploaded without noise."""
    return nn.Sequential(nn.Linear(FEATURE_COUNT, 32), nn.Tanh(), nn.Linear(32, 1))


def reserve_steps(accountant, optimizer, step_count, max_epsilon, history_paths):
    """Durably record one epoch's steps, or return False if they would exceed `max_epsilon`.

    Call it in the loop's body, where no other run with this state directory can be. It reads the
    longest history in `history_paths`, and writes each one whose directory is writable.
    """
    histories = [json.loads(path.read_text()) for path in history_paths if path.exists()]
    accountant.history = max(histories, key=lambda h: sum(count for *_, count in h), default=[])
    planned = copy.deepcopy(accountant)
    for _ in range(step_count):
        planned.step(noise_multiplier=optimizer.noise_multiplier, sample_rate=1 / step_count)
    if planned.get_epsilon(DELTA) > max_epsilon:
        return False
    for path in (path for path in history_paths if os.access(path.parent, os.W_OK)):
        with (temporary_path := path.with_suffix(".new")).open("w") as file:
            print(json.dumps(planned.history), file=file, flush=True)
            os.fsync(file.fileno())
        # The loop syncs the state directory, and so the new name, before it uploads the update.
        temporary_path.replace(path)
    return True


def train_member(kit_directory, epsilon, round_count):
    training_loader, validation_loader = create_loaders(
        zlib.crc32(kit_directory.name.encode()), batch_size=256
    )
    model = create_model()
    engine = PrivacyEngine()  # Never seed PyTorch here: whoever knows the seed knows the noise.
    model, optimizer, training_loader = engine.make_private_with_epsilon(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=1.0),
        data_loader=training_loader,
        target_epsilon=epsilon,
        target_delta=DELTA,
        epochs=round_count,
        max_grad_norm=1.0,
    )
    with layerfair.Client(kit_directory) as client:
        state_directory = client.transport.state_directory
    # The budget covers every run on these rows. Either the state or the kit must be persistent.
    history_paths = [path / "privacy-history.json" for path in (state_directory, kit_directory)]

    def evaluate(model):
        return layerfair.torch.evaluate_classifier(model, validation_loader)

    for _version in layerfair.torch.iterate_rounds(kit_directory, model, evaluate):
        if not reserve_steps(
            engine.accountant, optimizer, len(training_loader), epsilon, history_paths
        ):
            break
        for features, labels in training_loader:
            optimizer.zero_grad()
            logits = model(features).squeeze(1)
            nn.functional.binary_cross_entropy_with_logits(logits, labels).backward()
            optimizer.step()
    print(f"The privacy budget is spent: epsilon {engine.get_epsilon(DELTA):.2f} at delta {DELTA}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("command", choices=["save-model", "train"])
    parser.add_argument("path", type=Path, help="the model file to write, or the kit directory")
    parser.add_argument("--epsilon", type=float, default=8, help="the budget of all runs together")
    parser.add_argument("--rounds", type=int, default=20, help="the rounds that the budget covers")
    arguments = parser.parse_args()
    if arguments.command == "train":
        train_member(arguments.path, arguments.epsilon, arguments.rounds)
    else:
        layerfair.torch.save_initial_model(create_model(), arguments.path)


if __name__ == "__main__":
    main()
