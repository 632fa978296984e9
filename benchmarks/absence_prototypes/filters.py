"""Linear filters (I + strength F)^-1 strength F, for several approximations of a curvature F.

`samples` has shape (samples, inputs, outputs). F is scaled to a largest eigenvalue of 1.
"""

import numpy as np
from scipy.linalg import eigh


def compute_gains(eigenvalues, strength, power):
    scaled = (strength * np.maximum(eigenvalues, 0) / max(eigenvalues.max(), 1e-30)) ** power
    return (scaled / (1 + scaled)).astype(np.float32)


def compute_input_factor(samples):
    columns = samples.transpose(1, 0, 2).reshape(samples.shape[1], -1)
    return columns @ columns.T


def create_low_rank_filter(samples, strength, power, rank=None):
    rows = samples.reshape(len(samples), -1)
    values, vectors = np.linalg.eigh((rows @ rows.T).astype(np.float64))
    kept = np.flatnonzero(values > 1e-6 * values.max())[-(rank or len(values)) :]
    basis = (vectors[:, kept] / np.sqrt(values[kept])).T.astype(np.float32) @ rows
    gains = compute_gains(values[kept], strength, power)
    return lambda x: ((gains * (x.reshape(-1, basis.shape[1]) @ basis.T)) @ basis).reshape(x.shape)


def create_filter(design, samples, strength, live_factor=None):
    if design.structure in ("rows", "model"):
        return create_low_rank_filter(samples, strength, design.power, design.rank)
    if design.structure == "identity":
        return lambda x: x * (strength / (1 + strength))
    if design.structure == "diagonal":
        gains = compute_gains((samples**2).sum(axis=0), strength, design.power)
        return lambda x: gains * x
    factor = compute_input_factor(samples)
    if design.block:
        blocks = np.arange(len(factor)) // design.block
        factor = factor * (blocks[:, None] == blocks)
    if design.structure == "contrast":
        # The proximal step is taken in the metric of the live members' factor.
        live = live_factor / np.trace(live_factor)
        live = live + design.ridge * np.eye(len(live)) / len(live)
        ratios, vectors = eigh(factor / np.trace(factor), live)
        scaled = (strength * np.maximum(ratios - design.threshold, 0)) ** design.power
        matrix = ((vectors * (scaled / (1 + scaled))) @ vectors.T @ live).astype(np.float32)
        return lambda x: matrix @ x
    values, left = np.linalg.eigh(factor)
    if design.structure == "input":
        matrix = (left * compute_gains(values, strength, design.power)) @ left.T
        return lambda x: matrix @ x
    output_values, right = np.linalg.eigh(compute_input_factor(samples.transpose(0, 2, 1)))
    if design.structure == "output":
        values = np.ones_like(values)
    gains = compute_gains(np.outer(values, output_values), strength, design.power)
    if design.structure == "corrected":  # EKFAC, George et al. 2018.
        gains = compute_gains(((left.T @ samples @ right) ** 2).sum(0), strength, design.power)
    return lambda x: left @ (gains * (left.T @ x @ right)) @ right.T
