"""The PyTorch models of the real tasks."""

from dataclasses import dataclass
from typing import Literal

import torch
from torch import nn

from fairness_support.tables import ENCODER_NAME

EMBEDDING_SIZE = 4
NORMALIZATIONS = {"batch": nn.BatchNorm1d, "layer": nn.LayerNorm}


class ColumnEncoder(nn.Module):
    def __init__(self, category_counts):
        super().__init__()
        self.embeddings = nn.ModuleList(nn.Embedding(n, EMBEDDING_SIZE) for n in category_counts)

    def forward(self, features):
        indices = features[:, : len(self.embeddings)].long().unbind(1)
        vectors = [embed(column) for embed, column in zip(self.embeddings, indices, strict=True)]
        return torch.cat([*vectors, features[:, len(self.embeddings) :]], dim=1)


class ResidualLayer(nn.Linear):
    def forward(self, activations):
        return activations + super().forward(activations.relu())


@dataclass(frozen=True)
class Perceptron:
    """Embeddings, normalized hidden layers, and residual layers after the first of them."""

    widths: tuple[int, ...] = (64, 32)
    normalization: Literal["batch", "layer"] = "layer"
    residual_layer_count: int = 0
    dropout: float = 0.0

    def build_model(self, table):
        input_size = table.features.shape[1] + (EMBEDDING_SIZE - 1) * len(table.category_counts)
        modules = [ColumnEncoder(table.category_counts)]
        for index, width in enumerate(self.widths):
            modules.append(nn.Linear(input_size, width))
            if index == 0:
                modules += [ResidualLayer(width, width) for _ in range(self.residual_layer_count)]
            modules += [NORMALIZATIONS[self.normalization](width), nn.ReLU()]
            if self.dropout:
                modules.append(nn.Dropout(self.dropout))
            input_size = width
        return nn.Sequential(*modules, nn.Linear(input_size, table.logit_count))


class ColumnTokenizer(nn.Module):
    """Maps every column to one token, as in FT-Transformer (Gorishniy et al. 2021)."""

    def __init__(self, table, width):
        super().__init__()
        self.embeddings = nn.ModuleList(nn.Embedding(n, width) for n in table.category_counts)
        shape = (table.features.shape[1] - len(self.embeddings), width)
        self.weight, self.bias = nn.Parameter(torch.randn(shape)), nn.Parameter(torch.randn(shape))

    def forward(self, features):
        indices = features[:, : len(self.embeddings)].long().split(1, dim=1)
        tokens = [embed(column) for embed, column in zip(self.embeddings, indices, strict=True)]
        numbers = features[:, len(self.embeddings) :, None]
        return torch.cat([*tokens, numbers * self.weight + self.bias], dim=1)


class TokenMean(nn.Module):
    def forward(self, tokens):
        return tokens.mean(1)


@dataclass(frozen=True)
class Transformer:
    block_count: int = 3
    width: int = 16

    def build_model(self, table):
        blocks = [
            nn.TransformerEncoderLayer(
                self.width, 2, 2 * self.width, dropout=0.0, batch_first=True, norm_first=True
            )
            for _ in range(self.block_count)
        ]
        head = [TokenMean(), nn.LayerNorm(self.width), nn.Linear(self.width, table.logit_count)]
        return nn.Sequential(ColumnTokenizer(table, self.width), *blocks, *head)


def use_onednn(model):
    """Run the frozen linear layers in oneDNN, which is twice as fast as MKL on AMD processors."""
    for module in model.modules():
        if isinstance(module, nn.Linear) and not module.weight.requires_grad:
            module.register_forward_pre_hook(lambda _, inputs: inputs[0].to_mkldnn())
            module.register_forward_hook(lambda _, inputs, output: output.to_dense())


class TextClassifier(nn.Module):
    def __init__(self, encoder, logit_count):
        super().__init__()
        self.encoder = encoder
        self.head = nn.Linear(encoder.config.hidden_size, logit_count)

    def forward(self, token_ids):
        mask = token_ids != self.encoder.config.pad_token_id
        states = self.encoder(input_ids=token_ids, attention_mask=mask).last_hidden_state
        return self.head((states * mask[..., None]).sum(1) / mask.sum(1, keepdim=True))


@dataclass(frozen=True)
class LoraEncoder:
    """A frozen pretrained encoder. Members share its LoRA adapters and a linear head."""

    rank: int = 8

    def build_model(self, table):
        from peft import LoraConfig, get_peft_model  # Takes seconds, and only this model needs it.
        from transformers import AutoModel

        config = LoraConfig(r=self.rank, lora_alpha=16, target_modules=["query", "value"])
        encoder = get_peft_model(AutoModel.from_pretrained(ENCODER_NAME), config)
        use_onednn(encoder)
        return TextClassifier(encoder, table.logit_count)
