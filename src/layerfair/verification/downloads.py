"""Decodes the body of a download over raw HTTP: a whole model, or steps from a held one."""

import hashlib
import itertools
from dataclasses import dataclass
from email.message import Message
from functools import cached_property

import numpy as np

from layerfair.protocol.encodings import QUANTIZED_HEADER, STEP_MEDIA_TYPE, decode_flags
from layerfair.tensors import Weights
from layerfair.tensors.model_file import get_frozen_names, view_weights
from layerfair.tensors.step_file import StepFileError, apply_step_files, iterate_records
from layerfair.verification.history import Document, ReceivedModel

_FILE_SIZE_FIELD = slice(16, 24)


@dataclass(frozen=True)
class Download:
    """`held_content` is the model file that the request named in `held_digest`, or empty."""

    server_url: str
    headers: Message
    body: bytes
    held_content: bytes

    @property
    def has_steps(self) -> bool:
        return self.headers.get_content_type() == STEP_MEDIA_TYPE

    @cached_property
    def content(self) -> bytes:
        """The model file, or no bytes if the steps cannot be applied."""
        if not self.has_steps:
            return self.body
        model = np.frombuffer(self.held_content, np.uint8).copy()
        try:
            apply_step_files(memoryview(self.body), model)
        except StepFileError:
            return b""
        return model.tobytes()

    @cached_property
    def step_files(self) -> list[memoryview]:
        files, remainder = [], memoryview(self.body if self.has_steps and self.content else b"")
        while remainder:
            file_size = int.from_bytes(remainder[_FILE_SIZE_FIELD], "little")
            files.append(remainder[:file_size])
            remainder = remainder[file_size:]
        return files

    def describe(self) -> Document:
        """Return the response for the history. `step_count` is None for a whole model."""
        return {
            "version": int(self.headers["Layerfair-Version"]),
            "digest": self.headers["Layerfair-Digest"],
            "sha256": hashlib.sha256(self.content).hexdigest(),
            "step_count": len(self.step_files) if self.has_steps else None,
            "body_size": len(self.body),
            "model_size": len(self.content),
        }

    def decode_model(self) -> ReceivedModel:
        weights, header = view_weights(np.frombuffer(self.content, np.uint8))
        flags = decode_flags(self.headers[QUANTIZED_HEADER])
        return ReceivedModel(
            int(self.headers["Layerfair-Version"]),
            self.headers["Layerfair-Digest"],
            weights,
            get_frozen_names(header),
            frozenset(itertools.compress(sorted(weights), flags)),
        )

    def decode_direction(self, step_file: memoryview) -> Weights:
        weights, header = view_weights(np.frombuffer(self.content, np.uint8))
        direction = {name: np.zeros(array.shape, np.float32) for name, array in weights.items()}
        for record, values in iterate_records(step_file):
            for name, location in header.locations.items():
                if location.start <= record.model_offset < location.stop:
                    start = (record.model_offset - location.start) // location.dtype.itemsize
                    direction[name].reshape(-1)[start : start + len(values)] = values
        return direction
