"""The training program for member.sh: logistic regression on synthetic rows, without layerfair.

The model has the float32 tensors `linear.weight` (any length) and `linear.bias` (length 1).
With a single argument, the program writes an initial model to that path.
"""

import json
import os
import sys
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

if len(sys.argv) == 2:
    initial = {"linear.weight": np.zeros(8, np.float32), "linear.bias": np.zeros(1, np.float32)}
    save_file(initial, sys.argv[1])
    sys.exit()

model_path, delta_path, evaluation_path = sys.argv[1:]
base = load_file(model_path)
weight, bias = base["linear.weight"].copy(), base["linear.bias"].copy()

features = np.random.default_rng(0).standard_normal((1000, len(weight)), np.float32)
labels = (features.sum(axis=1) > 0).astype(np.float32)

logits = features[800:] @ weight + bias
evaluation = {
    "loss": float(np.mean(np.logaddexp(0, logits) - labels[800:] * logits)),
    "accuracy": float(np.mean((logits > 0) == labels[800:])),
    "sample_count": len(logits),
}
Path(evaluation_path).write_text(json.dumps(evaluation))
if os.environ.get("LAYERFAIR_EVALUATE_ONLY"):
    sys.exit()

for _ in range(10):
    errors = 1 / (1 + np.exp(-(features[:800] @ weight + bias))) - labels[:800]
    weight -= 0.1 * errors @ features[:800] / len(errors)
    bias -= 0.1 * errors.mean()
trained = {"linear.weight": weight, "linear.bias": bias}
save_file({name: trained[name] - base[name] for name in base}, delta_path)
