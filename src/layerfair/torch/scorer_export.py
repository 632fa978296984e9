"""Export a scoring module to ONNX, and check that the file agrees with it."""

import logging
import warnings
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from layerfair._support.files import stage_file
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.scoring.fitting import Floats
from layerfair.scoring.scorer import OUTPUT_NAMES, Scorer
from layerfair.torch.labeled_rows import LabeledRows
from layerfair.torch.scoring_module import ScoringModule

_TOLERANCE = 1e-3
# A wider input's features are tested for the handling of NaN in this many groups.
_MAX_PROBE_COUNT = 256
_OUT_OF_RANGE_INDEX = 2**31 - 1
# The position and the name of the argument that holds indexes.
_INDEX_ARGUMENTS: dict[Callable[..., Any], tuple[int, str]] = {
    functional.embedding: (0, "input"),
    functional.embedding_bag: (0, "input"),
    torch.gather: (2, "index"),
    torch.Tensor.gather: (2, "index"),
    torch.index_select: (2, "index"),
    torch.Tensor.index_select: (2, "index"),
}
# The exporter would warn of each operator of torchvision, whether or not the model has one.
logging.getLogger("torch.onnx._internal.exporter._registration").addFilter(
    lambda record: "torchvision is not installed" not in record.getMessage()
)


class _StrictIndexes(TorchFunctionMode):
    """Makes the indexes that PyTorch refuses fail in ONNX, where -1 would mean the last one."""

    def __torch_function__(
        self, function: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        def reject_negative(indexes: torch.Tensor) -> torch.Tensor:
            return indexes.masked_fill(indexes < 0, _OUT_OF_RANGE_INDEX)

        args, kwargs = list(args), dict(kwargs or {})
        if function is functional.one_hot and args:  # ONNX's OneHot refuses no index.
            classes = torch.arange(args[1] if len(args) > 1 else kwargs["num_classes"])
            return (functional.embedding(reject_negative(args[0]), classes[:, None]) == classes) * 1
        if function in _INDEX_ARGUMENTS:
            position, name = _INDEX_ARGUMENTS[function]
            if name in kwargs:
                kwargs[name] = reject_negative(kwargs[name])
            else:
                args[position] = reject_negative(args[position])
        return function(*args, **kwargs)


class _ExportedModule(nn.Module):
    """With `is_row_wise`, the inputs and outputs are those of one row, without that dimension.

    `nan_masks` marks, by input index, the features whose NaN must make the outputs NaN.
    """

    def __init__(
        self, module: ScoringModule, is_row_wise: bool, nan_masks: Mapping[int, torch.Tensor]
    ) -> None:
        super().__init__()
        self.module, self._is_row_wise, self._nan_masks = module, is_row_wise, nan_masks

    def forward(self, *inputs: torch.Tensor) -> tuple[torch.Tensor, ...]:
        inputs = tuple(tensor[None] for tensor in inputs) if self._is_row_wise else inputs
        with _StrictIndexes():
            logits, probabilities, *alerts = self.module(*inputs)
        for index, mask in self._nan_masks.items():
            is_invalid = (inputs[index].isnan() & mask)[..., None].flatten(1).any(dim=1)
            logits = logits.masked_fill(is_invalid[:, None], torch.nan)
            probabilities = probabilities.masked_fill(is_invalid[:, None], torch.nan)
            alerts = [alert & ~is_invalid for alert in alerts]
        outputs = logits, probabilities, *alerts
        return tuple(tensor[0] for tensor in outputs) if self._is_row_wise else outputs


def _translate_sigmoid(values: Any) -> Any:
    """ONNX Runtime's Sigmoid has an absolute error of 1e-7, which changes a low logit."""
    from onnxscript import opset18

    operators: Any = opset18  # Its annotations describe scripts, not a traced function.
    one = operators.CastLike(1.0, values)
    return operators.Reciprocal(operators.Add(one, operators.Exp(operators.Neg(values))))


def _trace_module(module: _ExportedModule, rows: LabeledRows, is_row_wise: bool) -> Any:
    """Return an ONNX model whose values have the exporter's names."""
    inputs = tuple(tensor[0] if is_row_wise else tensor[[0, -1, 0]] for tensor in rows.inputs)
    # The row count and any sequence length may vary, but not the last dimension of features.
    shapes = tuple(
        dict.fromkeys(range(tensor.ndim - tensor.is_floating_point()), torch.export.Dim.AUTO)
        | ({} if is_row_wise else {0: torch.export.Dim.DYNAMIC})
        for tensor in inputs
    )
    with warnings.catch_warnings(action="ignore"):  # The result is checked instead.
        # Some releases of `torch.onnx.export` would fall back to recording one branch of an `if`.
        exported = torch.export.export(module, inputs, dynamic_shapes=(shapes,), strict=False)
        program = torch.onnx.export(
            exported,
            custom_translation_table={torch.ops.aten.sigmoid.default: _translate_sigmoid},
            dynamo=True,
            verbose=False,
        )
    assert program is not None
    return program.model_proto


def _rename_values(graph: Any, new_names: Mapping[str, str]) -> None:
    """`onnx.compose.add_prefix` would break the subgraphs of loops."""
    for value in (*graph.input, *graph.output, *graph.value_info, *graph.initializer):
        value.name = new_names.get(value.name, value.name)
    for node in graph.node:
        for names in (node.input, node.output):
            names[:] = [new_names.get(name, name) for name in names]
        for attribute in node.attribute:
            _rename_values(attribute.g, new_names)


def _add_interface(model: Any, input_names: Sequence[str], is_row_wise: bool) -> None:
    """Give `model` its documented inputs and outputs, whose names no other value can have."""
    from onnx import TensorShapeProto, helper

    graph = model.graph
    names = [*input_names, *OUTPUT_NAMES[: len(graph.output)]]
    _rename_values(graph, {name: f"model/{name}" for name in names})
    inner_values, input_count = [*graph.input, *graph.output], len(input_names)
    values = [helper.make_value_info(n, v.type) for n, v in zip(names, inner_values, strict=True)]
    if is_row_wise:
        for value in values:
            value.type.tensor_type.shape.dim.insert(0, TensorShapeProto.Dimension(dim_param="rows"))
        scan = helper.make_node(
            "Scan", input_names, names[input_count:], body=graph, num_scan_inputs=input_count
        )
        graph.CopyFrom(helper.make_graph([scan], "rows", [], []))
    else:
        for index, (name, inner) in enumerate(zip(names, inner_values, strict=True)):
            if index < input_count:
                graph.node.insert(0, helper.make_node("Identity", [name], [inner.name]))
            else:
                graph.node.append(helper.make_node("Identity", [inner.name], [name]))
        del graph.input[:], graph.output[:]
    graph.input.extend(values[:input_count])
    graph.output.extend(values[input_count:])


def _check_logits(scorer: Scorer, rows: LabeledRows, expected: Floats) -> None:
    """Compare all rows, and batches of one and two, which tracing treats as special cases."""
    magnitudes = np.abs(expected).max(axis=1)
    tolerances = _TOLERANCE * np.maximum(magnitudes, max(1.0, np.quantile(magnitudes, 0.9)))
    for selection in (slice(None), slice(1), slice(-1, None), slice(2)):
        logits = scorer.score_rows(*(tensor[selection].numpy() for tensor in rows.inputs))["logits"]
        differences = np.abs(logits - expected[selection]).max(axis=1)
        if logits.shape != expected[selection].shape or (differences > tolerances[selection]).any():
            raise InvalidModelError(
                f"the ONNX model's logits differ from the module's by up to {differences.max():.3g}"
            )


def _find_ignored_nans(
    scorer: Scorer, module: ScoringModule, rows: LabeledRows
) -> dict[int, torch.Tensor]:
    """Return, by input index, the features whose NaN gives the module NaN, but the file a score.

    ONNX Runtime's recurrent layers, for example, return finite values for NaN.
    """
    masks: dict[int, torch.Tensor] = {}
    for index, tensor in enumerate(rows.inputs):
        width = tensor.shape[-1] if tensor.ndim > 1 else 1
        has_nan = tensor.isnan().reshape(-1, width).any(dim=0)
        for group in range(min(width, _MAX_PROBE_COUNT) if tensor.is_floating_point() else 0):
            mask = torch.arange(width) % _MAX_PROBE_COUNT == group
            if (has_nan & mask).any():
                continue  # The module has scored such rows.
            inputs = [other[[0, 0]] for other in rows.inputs]
            inputs[index] = inputs[index].masked_fill(mask, torch.nan)
            try:
                scorer.score_rows(*(other.numpy() for other in inputs))
            except ConfigurationError:
                continue
            with torch.no_grad():
                if not module(*inputs)[0].isfinite().all():
                    masks[index] = masks.get(index, mask) | mask
    return masks


def write_scorer(
    path: Path,
    module: ScoringModule,
    rows: LabeledRows,
    logits: Floats,
    metadata: Mapping[str, str],
) -> None:
    """Export `module`, and replace `path` once the file reproduces the `logits` of `rows`."""
    from onnx import helper

    input_names = rows.keywords or [f"input_{index}" for index in range(len(rows.inputs))]
    if reserved_names := set(input_names) & set(OUTPUT_NAMES):
        raise InvalidModelError(
            f"an output of the scorer has the name of the input {min(reserved_names)!r}; "
            "pass the rows as a tuple"
        )
    module = module.cpu().eval()

    def export_file(file: Path, is_row_wise: bool, nan_masks: dict[int, torch.Tensor]) -> Scorer:
        exported = _ExportedModule(module, is_row_wise, nan_masks).eval()
        model = _trace_module(exported, rows, is_row_wise)
        _add_interface(model, input_names, is_row_wise)
        helper.set_model_props(model, dict(metadata))
        file.write_bytes(model.SerializeToString())
        _check_logits(scorer := Scorer(file), rows, logits)
        return scorer

    with stage_file(path) as staged_path:
        # A module that uses the row count as a Python integer is traced for one row, in a loop.
        for is_row_wise in (False, True):
            try:
                scorer = export_file(staged_path, is_row_wise, {})
                if nan_masks := _find_ignored_nans(scorer, module, rows):
                    export_file(staged_path, is_row_wise, nan_masks)
                return
            except OSError:
                raise
            except Exception as error:  # Tracing runs the user's code, and three libraries.
                if is_row_wise:
                    cause = str(error.__cause__ or error).strip().partition("\n\n")[0]
                    raise InvalidModelError(
                        f"cannot export the model to ONNX: {cause:.500}. The module must be "
                        "deterministic, score each row independently of its batch, have no Python "
                        "branch on the inputs' values, and take under 2 GB"
                    ) from error
