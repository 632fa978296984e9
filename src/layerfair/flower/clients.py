"""One interface, on named weights, for Flower's NumPyClient, Client and ClientApp."""

import time
from collections.abc import ItemsView, Iterator, KeysView, Mapping
from dataclasses import dataclass
from typing import Any, Protocol

from flwr.app import (
    Array,
    ArrayRecord,
    ConfigRecord,
    Context,
    MessageType,
    Metadata,
    RecordDict,
)
from flwr.app.message import make_message
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.common import (
    DEFAULT_TTL,
    Code,
    EvaluateIns,
    EvaluateRes,
    FitIns,
    FitRes,
    Status,
    ndarrays_to_parameters,
)
from flwr.compat.common import recorddict_compat
from numpy.typing import NDArray

from layerfair.errors import InvalidModelError, InvalidUpdateError
from layerfair.flower.conversion import (
    decode_parameters,
    decode_records,
    name_arrays,
    sort_positional_names,
)
from layerfair.flower.metrics import EvaluateResult, read_evaluate_reply
from layerfair.tensors import Weights

Arrays = Mapping[str, NDArray[Any]]


class Trainer(Protocol):
    """`weights` are read-only, and in the order of the client's arrays."""

    def fit(self, weights: Arrays, config: dict[str, Any]) -> Weights: ...

    def evaluate(self, weights: Arrays, config: dict[str, Any]) -> EvaluateResult: ...


def create_trainer(
    client: NumPyClient | Client | ClientApp,
    context: Context,
    loss_key: str | None,
    has_order: bool,
) -> Trainer:
    """Wrap `client`. `has_order` is whether the caller knows the order of named tensors."""
    if isinstance(client, ClientApp):
        # Flower has no public attribute that distinguishes a client_fn from decorated functions.
        if client._call is None:
            return MessageTrainer(client, context, loss_key, has_order)
        client = _ClientFunctionApp(client, context)
    if not (hasattr(client, "fit") and hasattr(client, "evaluate")) or isinstance(client, type):
        raise TypeError(
            "client must be an instance of Flower's NumPyClient, Client or ClientApp, "
            f"received {client!r:.80}"
        )
    return _ClientTrainer(client) if isinstance(client, Client) else _NumPyTrainer(client)


@dataclass(frozen=True)
class _NumPyTrainer:
    """Passes copies, because a client may modify the arrays that it receives."""

    client: NumPyClient

    def fit(self, weights: Arrays, config: dict[str, Any]) -> Weights:
        arrays = self.client.fit([array.copy() for array in weights.values()], config)[0]
        return name_arrays(arrays, list(weights))

    def evaluate(self, weights: Arrays, config: dict[str, Any]) -> EvaluateResult:
        return self.client.evaluate([array.copy() for array in weights.values()], config)


@dataclass(frozen=True)
class _ClientTrainer:
    client: Client

    def fit(self, weights: Arrays, config: dict[str, Any]) -> Weights:
        result = self.client.fit(FitIns(ndarrays_to_parameters(list(weights.values())), config))
        _check_status("fit", result.status)
        return name_arrays(decode_parameters(result.parameters), list(weights))

    def evaluate(self, weights: Arrays, config: dict[str, Any]) -> EvaluateResult:
        parameters = ndarrays_to_parameters(list(weights.values()))
        result = self.client.evaluate(EvaluateIns(parameters, config))
        _check_status("evaluate", result.status)
        return result.loss, result.num_examples, result.metrics


def _check_status(method_name: str, status: Status) -> None:
    # A client without `evaluate` reports zero rows, which is valid.
    if status.code not in (Code.OK, Code.EVALUATE_NOT_IMPLEMENTED):
        raise InvalidUpdateError(f"{method_name} returned {status.code.name}: {status.message}")


@dataclass
class _ClientFunctionApp(Client):
    """A `ClientApp(client_fn)`, called with messages so that its mods run."""

    app: ClientApp
    app_context: Context

    def fit(self, ins: FitIns) -> FitRes:
        content = recorddict_compat.fitins_to_recorddict(ins, keep_input=False)
        reply = _call_app(self.app, self.app_context, MessageType.TRAIN, content)
        return recorddict_compat.recorddict_to_fitres(reply, keep_input=False)

    def evaluate(self, ins: EvaluateIns) -> EvaluateRes:
        content = recorddict_compat.evaluateins_to_recorddict(ins, keep_input=False)
        reply = _call_app(self.app, self.app_context, MessageType.EVALUATE, content)
        return recorddict_compat.recorddict_to_evaluateres(reply)


class _ObservedRecord(ArrayRecord):
    """Records whether a ClientApp reads the arrays as a list, and whether it reads their names."""

    is_list_read = False
    is_name_read = False

    def to_numpy_ndarrays(self, *, keep_input: bool = True) -> list[NDArray[Any]]:
        is_name_read = self.is_name_read  # Flower's method may read the keys itself.
        arrays = super().to_numpy_ndarrays(keep_input=keep_input)
        self.is_list_read, self.is_name_read = True, is_name_read
        return arrays

    def __getitem__(self, item: str) -> Array:
        self.is_name_read = True
        return super().__getitem__(item)

    def __iter__(self) -> Iterator[str]:
        self.is_name_read = True
        return super().__iter__()

    def keys(self) -> KeysView[str]:
        self.is_name_read = True
        return super().keys()

    def items(self) -> ItemsView[str, Array]:
        self.is_name_read = True
        return super().items()


@dataclass(frozen=True)
class MessageTrainer:
    """A ClientApp with decorated functions, which receive the records that FedAvg sends."""

    app: ClientApp
    context: Context
    loss_key: str | None
    has_order: bool

    def fit(self, weights: Arrays, config: dict[str, Any]) -> Weights:
        records = self._send(MessageType.TRAIN, weights, config).array_records.values()
        trained = decode_records(records)
        if not has_positional_keys(trained):
            return trained
        if not (self.has_order or sort_positional_names(weights)):
            raise InvalidModelError(
                "the ClientApp returned a list of arrays, whose order is unknown; pass "
                f"tensor_names, the published names in that order: {sorted(weights)!s:.300}"
            )
        return name_arrays(list(trained.values()), list(weights))

    def evaluate(self, weights: Arrays, config: dict[str, Any]) -> EvaluateResult:
        return read_evaluate_reply(self._send(MessageType.EVALUATE, weights, config), self.loss_key)

    def _send(self, message_type: str, weights: Arrays, config: dict[str, Any]) -> RecordDict:
        if sort_positional_names(weights):
            arrays = ArrayRecord(list(weights.values()))
        else:
            record_class = ArrayRecord if self.has_order or len(weights) == 1 else _ObservedRecord
            arrays = record_class({name: Array(array) for name, array in weights.items()})
        content = RecordDict({"arrays": arrays, "config": ConfigRecord(config)})
        reply = _call_app(self.app, self.context, message_type, content)
        if isinstance(arrays, _ObservedRecord) and arrays.is_list_read and not arrays.is_name_read:
            raise InvalidModelError(
                "the ClientApp reads the arrays as a list, whose order is unknown; pass "
                f"tensor_names, the published names in that order: {sorted(weights)!s:.300}"
            )
        return reply


def has_positional_keys(weights: Arrays) -> bool:
    """Return whether the keys are indexes, as in a record that was made from a list of arrays."""
    return all(key.isdecimal() for key in weights)


def _call_app(
    app: ClientApp, context: Context, message_type: str, content: RecordDict
) -> RecordDict:
    metadata = Metadata(
        run_id=context.run_id,
        message_id="",
        src_node_id=0,
        dst_node_id=context.node_id,
        reply_to_message_id="",
        group_id="",
        created_at=time.time(),
        ttl=DEFAULT_TTL,
        message_type=message_type,
    )
    reply = app(make_message(metadata, content), context)
    if reply.has_error():
        raise InvalidUpdateError(f"the ClientApp's {message_type} failed: {reply.error.reason}")
    return reply.content
