"""A scorer: one ONNX file that also holds its report and its release's attachments."""

import base64
from collections.abc import Sequence
from importlib.util import find_spec
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from layerfair._support.serialization import decode_json, encode_json
from layerfair.errors import ConfigurationError
from layerfair.scoring.report import ScorerReport

BATCH_SIZE = 512
OUTPUT_NAMES = ("logits", "probabilities", "alert")
_REPORT_KEY, _ATTACHMENT_PREFIX = "layerfair.report", "layerfair.attachment."
_DTYPE_NAMES = {"float": "float32", "double": "float64"}


def require_packages(*names: str) -> None:
    if missing_names := [name for name in names if not find_spec(name)]:
        raise ConfigurationError(f"scorers need {missing_names[0]}; install layerfair[onnx]")


def encode_metadata(report: ScorerReport, attachments: dict[str, bytes]) -> dict[str, str]:
    return {_REPORT_KEY: encode_json(report).decode()} | {
        _ATTACHMENT_PREFIX + name: base64.b64encode(content).decode()
        for name, content in attachments.items()
    }


class Scorer:
    """Runs a file of `layerfair.torch.update_scorer`, without PyTorch or a server."""

    def __init__(self, path: str | PathLike[str]) -> None:
        require_packages("onnxruntime")
        import onnxruntime

        self.path = Path(path)
        options = onnxruntime.SessionOptions()
        options.log_severity_level = 4  # Each error is also raised.
        options.add_session_config_entry("session.intra_op.allow_spinning", "0")
        try:
            self._session = onnxruntime.InferenceSession(
                self.path.read_bytes(), options, ["CPUExecutionProvider"]
            )
        except Exception as error:  # ONNX Runtime's errors have no narrower base class.
            raise ConfigurationError(f"cannot load the scorer {path}: {error}") from error
        metadata = self._session.get_modelmeta().custom_metadata_map
        if _REPORT_KEY not in metadata:
            raise ConfigurationError(f"{path} is an ONNX model, but update_scorer did not write it")
        self.report = decode_json(ScorerReport, metadata[_REPORT_KEY].encode())
        self.attachments: dict[str, bytes] = {
            key.removeprefix(_ATTACHMENT_PREFIX): base64.b64decode(value)
            for key, value in metadata.items()
            if key.startswith(_ATTACHMENT_PREFIX)
        }

    def score_rows(self, *inputs: ArrayLike, **named_inputs: ArrayLike) -> dict[str, NDArray[Any]]:
        """Return `probabilities`, uncalibrated `logits` and, with two classes, `alert`."""
        expected = self._session.get_inputs()
        names = [item.name for item in expected]
        arrays = dict(zip(names, inputs, strict=False)) | named_inputs
        if arrays.keys() != set(names) or len(inputs) + len(named_inputs) != len(names):
            raise ConfigurationError(
                f"the scorer {self.path} takes the inputs {names}, received {len(inputs)} by "
                f"position and {sorted(named_inputs)} by name"
            )
        feeds = {item.name: self._convert_input(item, arrays[item.name]) for item in expected}
        if len(row_counts := set(map(len, feeds.values()))) > 1:
            raise ConfigurationError(f"the inputs have different row counts: {sorted(row_counts)}")
        if row_counts == {0}:  # ONNX Runtime's recurrent layers abort the process on no rows.
            empty = np.zeros((0, len(self.report.class_counts)), np.float32)
            alerts = {"alert": np.zeros(0, bool)} if self.report.alerts else {}
            return {"logits": empty, "probabilities": empty.copy(), **alerts}
        batches = [
            self._run_batch({name: x[start : start + BATCH_SIZE] for name, x in feeds.items()})
            for start in range(0, max(row_counts), BATCH_SIZE)
        ]
        outputs = dict(
            zip(OUTPUT_NAMES, map(np.concatenate, zip(*batches, strict=True)), strict=False)
        )
        # NaN exceeds no threshold, so such a row would pass without an alert.
        if len(rows := np.flatnonzero(~np.isfinite(outputs["logits"]).all(axis=1))):
            raise ConfigurationError(
                f"the scorer {self.path} returns NaN or infinity for the row with index {rows[0]}; "
                "check that row's inputs"
            )
        return outputs

    def _run_batch(self, feeds: dict[str, NDArray[Any]]) -> Sequence[NDArray[Any]]:
        try:
            outputs: Sequence[NDArray[Any]] = self._session.run(None, feeds)
        except Exception as error:
            raise ConfigurationError(f"the scorer {self.path} failed: {error}") from error
        return outputs

    def _convert_input(self, expected: Any, values: ArrayLike) -> NDArray[Any]:
        dtype_name = expected.type.removeprefix("tensor(").removesuffix(")")
        array, shape = np.asarray(values), tuple(expected.shape)
        dtype = np.dtype(_DTYPE_NAMES.get(dtype_name, dtype_name))
        if (
            array.ndim != len(shape)
            or any(isinstance(a, int) and a != b for a, b in zip(shape, array.shape, strict=True))
            or not np.can_cast(array.dtype, dtype, "same_kind")
        ):
            raise ConfigurationError(
                f"the scorer {self.path} takes {expected.name!r} as {dtype} of shape {shape}, "
                f"received {array.dtype} of shape {array.shape}"
            )
        return array.astype(dtype, copy=False)
