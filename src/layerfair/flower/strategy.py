"""FairAggregator as a strategy for both of Flower's server APIs.

Fair aggregation needs each client's loss on the weights that it trains. Flower's evaluation phase
supplies it. Before training, a strategy therefore evaluates the sampled clients that the last
phase missed, which in the first round is all of them.
"""

import copy
import inspect
import logging
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar

import numpy as np
from flwr.app import (
    Array,
    ArrayRecord,
    ConfigRecord,
    Message,
    MessageType,
    MetricRecord,
    RecordDict,
)
from flwr.common import (
    EvaluateIns,
    EvaluateRes,
    FitIns,
    FitRes,
    Parameters,
    ReconnectIns,
    Scalar,
    ndarrays_to_parameters,
)
from flwr.server import ClientManager
from flwr.server.client_proxy import ClientProxy
from flwr.server.server import evaluate_clients, reconnect_clients
from flwr.server.strategy import FedAvg
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAvg as MessageFedAvg
from flwr.serverapp.strategy import Result

from layerfair.errors import ConfigurationError, InvalidUpdateError, LayerfairError
from layerfair.flower.clients import has_positional_keys
from layerfair.flower.conversion import (
    average_tied_arrays,
    check_numeric_model,
    check_numeric_update,
    decode_parameters,
    decode_records,
    generate_tensor_names,
    name_arrays,
    widen_bfloat16,
)
from layerfair.flower.metrics import EvaluateResult, create_evaluation, read_evaluate_reply
from layerfair.in_process import FairAggregator, MemberUpdate
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.tensors import Weights, check_delta_layout, compute_delta
from layerfair.tensors.load_rounding import remove_load_rounding

logger = logging.getLogger("layerfair.flower")

Reply = TypeVar("Reply")

_EVALUATION_TIMEOUT_SECONDS = 3600.0
_DISCONNECT_TIMEOUT_SECONDS = 30.0


class _FairRounds:
    """The aggregator, and the clients' evaluations of its latest version."""

    def __init__(self, weights: Weights, aggregator_options: Mapping[str, Any] | None) -> None:
        check_numeric_model(weights)
        self.aggregator = FairAggregator(weights, **(aggregator_options or {}))
        self.tensor_names = list(weights)
        self.evaluations: dict[str, Evaluation] = {}
        self._known_ids: dict[str, None] = {}  # The most recently connected ones are last.
        self._peak_client_count = 0
        self._removed_ids: list[str] = []

    def record_connections(self, client_ids: Collection[str]) -> None:
        """Keep at most as many disconnected clients as were ever connected at once.

        Flower's gRPC server gives each connection a new ID, whose last update would otherwise stay.
        """
        self._peak_client_count = max(self._peak_client_count, len(client_ids))
        absent_ids = [item for item in self._known_ids if item not in client_ids]
        removed_count = max(0, len(absent_ids) - self._peak_client_count)
        self._removed_ids = [i for i in self._removed_ids if i not in client_ids]
        self._removed_ids += absent_ids[:removed_count]
        self._known_ids = dict.fromkeys([*absent_ids[removed_count:], *client_ids])

    def record_evaluations(
        self,
        replies: Mapping[str, Reply],
        read_reply: Callable[[Reply], EvaluateResult],
        accuracy_key: str | None,
    ) -> None:
        """Log each reply that is no valid evaluation, and raise if none of version 0 is one."""
        errors = []
        for client_id, reply in replies.items():
            try:
                evaluation = create_evaluation(read_reply(reply), accuracy_key)
                self.evaluations[client_id] = validate_evaluation(evaluation)
            except InvalidUpdateError as error:
                logger.warning("ignored the evaluation of client %s: %s", client_id, error)
                errors.append(error)
        if errors and not self.evaluations and self.aggregator.version == 0:
            raise errors[0]

    def check_base(self, arrays: Sequence[Any]) -> None:
        """Raise ConfigurationError unless the clients are about to receive the latest version."""
        weights = widen_bfloat16(self.aggregator.weights)
        if len(arrays) != len(weights) or not all(
            np.array_equal(array, weights[name], equal_nan=True)
            for name, array in zip(self.tensor_names, arrays, strict=True)
        ):
            raise ConfigurationError(
                "the weights of this round differ from those that the strategy returned. A wrapper "
                "that changes them, as for central differential privacy, is unsupported: the "
                "strategy may restore its own weights. Add noise on the clients instead"
            )

    def aggregate(
        self,
        server_round: int,
        replies: Mapping[str, Reply],
        read_reply: Callable[[Reply], Weights],
    ) -> tuple[Weights | None, dict[str, int]]:
        """Return the next weights, or None if no result is usable, and the round's metrics."""
        base = self.aggregator.weights
        updates, rejections = [], {}
        for client_id, reply in replies.items():
            try:
                updates.append(self._create_update(client_id, read_reply(reply), base))
            except InvalidUpdateError as error:
                rejections[client_id] = str(error)
        weights = None
        # A version on which all training diverges leaves only the evaluations that restore it.
        if updates or (self.evaluations and self.aggregator.version > 0):
            result = self.aggregator.aggregate(
                updates, self.evaluations, removed_member_ids=self._removed_ids
            )
            weights = widen_bfloat16({name: result.weights[name] for name in self.tensor_names})
            rejections |= result.rejections
            self.evaluations, self._removed_ids = {}, []
            for client_id, reason in result.evaluation_rejections.items():
                logger.warning("ignored the evaluation of client %s: %s", client_id, reason)
        for client_id, reason in rejections.items():
            logger.warning("round %d: rejected client %s: %s", server_round, client_id, reason)
        return weights, {"rejected_count": len(rejections)}

    def _create_update(self, client_id: str, trained: Weights, base: Weights) -> MemberUpdate:
        check_numeric_update(trained, base)
        check_delta_layout(self.aggregator.schema, {n: a.shape for n, a in trained.items()})
        evaluation = self.evaluations.get(client_id)
        if evaluation is None:
            raise InvalidUpdateError("the client returned no evaluation of the weights it trained")
        trained = trained | average_tied_arrays(trained, self.aggregator.schema.tied_names)
        delta = {
            name: compute_delta(name, remove_load_rounding(trained[name], array), array)
            for name, array in base.items()
        }
        return MemberUpdate(client_id, delta, evaluation.loss, evaluation.sample_count)


class FairStrategy(FedAvg):
    """Replaces `flwr.server.strategy.FedAvg`, whose keyword arguments it also accepts.

    `aggregator_options` are keyword arguments of FairAggregator.
    """

    def __init__(
        self,
        *,
        tensor_names: Sequence[str] | None = None,
        accuracy_key: str | None = None,
        aggregator_options: Mapping[str, Any] | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self._tensor_names = tensor_names
        self._accuracy_key = accuracy_key
        self._aggregator_options = aggregator_options
        self._rounds: _FairRounds
        self._client_manager: ClientManager | None = None
        self._unsent_requests: dict[str, tuple[ClientProxy, EvaluateIns]] = {}
        self._unrecorded_results: list[tuple[ClientProxy, EvaluateRes]] = []

    def __repr__(self) -> str:
        return "FairStrategy()"

    def configure_fit(
        self, server_round: int, parameters: Parameters, client_manager: ClientManager
    ) -> list[tuple[ClientProxy, FitIns]]:
        self._client_manager = client_manager
        with self._disconnect_on_error():
            return self._prepare_round(server_round, parameters, client_manager)

    @contextmanager
    def _disconnect_on_error(self) -> Iterator[None]:
        try:
            yield
        except LayerfairError:
            # After an exception, Flower's server cannot exit while a client stays connected.
            clients = self._client_manager.all().values() if self._client_manager else ()
            requests = [(client, ReconnectIns(None)) for client in clients]
            reconnect_clients(requests, None, _DISCONNECT_TIMEOUT_SECONDS)
            raise

    def _prepare_round(
        self, server_round: int, parameters: Parameters, client_manager: ClientManager
    ) -> list[tuple[ClientProxy, FitIns]]:
        if server_round == 1:
            arrays = decode_parameters(parameters)
            weights = name_arrays(arrays, self._tensor_names or generate_tensor_names(arrays))
            self._rounds = _FairRounds(weights, self._aggregator_options)
            parameters = ndarrays_to_parameters(list(widen_bfloat16(weights).values()))
        else:
            self._rounds.check_base(decode_parameters(parameters))
        instructions = super().configure_fit(server_round, parameters, client_manager)
        self._rounds.record_connections(dict(client_manager.all()))
        create_config = self.on_evaluate_config_fn
        request = EvaluateIns(parameters, create_config(server_round) if create_config else {})
        self._unsent_requests, self._unrecorded_results = {}, []
        return [
            (c if c.cid in self._rounds.evaluations else self._add_evaluation(c, request), fit_ins)
            for c, fit_ins in instructions
        ]

    def _add_evaluation(self, client: ClientProxy, request: EvaluateIns) -> ClientProxy:
        """Return a proxy that evaluates before it trains. Only its `fit` learns `round_timeout`."""
        requests, results = self._unsent_requests, self._unrecorded_results
        requests[client.cid] = client, request

        def evaluate_and_fit(ins: FitIns, timeout: float | None, group_id: int) -> FitRes:
            requests.pop(client.cid, None)
            started_at = time.monotonic()
            results.extend(evaluate_clients([(client, request)], None, timeout, group_id)[0])
            if timeout is not None and time.monotonic() - started_at >= timeout:
                raise TimeoutError(f"the evaluation of client {client.cid} exceeded {timeout=}")
            return client.fit(ins, timeout=timeout, group_id=group_id)

        proxy = copy.copy(client)
        vars(proxy)["fit"] = evaluate_and_fit
        return proxy

    def aggregate_fit(
        self,
        server_round: int,
        results: list[tuple[ClientProxy, FitRes]],
        failures: list[tuple[ClientProxy, FitRes] | BaseException],
    ) -> tuple[Parameters | None, dict[str, Scalar]]:
        # Flower's DefaultWorkflow sends messages without the proxies. These clients have answered.
        requests = [
            self._unsent_requests[c.cid] for c, _ in results if c.cid in self._unsent_requests
        ]
        evaluated, _ = evaluate_clients(requests, None, _EVALUATION_TIMEOUT_SECONDS, server_round)
        with self._disconnect_on_error():
            self._record_evaluations(self._unrecorded_results + evaluated)
        if failures and not self.accept_failures:
            results = []  # The evaluations may still restore an earlier version.
        weights, counts = self._rounds.aggregate(
            server_round,
            {client.cid: result.parameters for client, result in results},
            lambda trained: name_arrays(decode_parameters(trained), self._rounds.tensor_names),
        )
        metrics: dict[str, Scalar] = dict(counts)
        if results and self.fit_metrics_aggregation_fn:
            metrics |= self.fit_metrics_aggregation_fn(
                [(result.num_examples, result.metrics) for _, result in results]
            )
        return ndarrays_to_parameters(list(weights.values())) if weights else None, metrics

    def aggregate_evaluate(
        self,
        server_round: int,
        results: list[tuple[ClientProxy, EvaluateRes]],
        failures: list[tuple[ClientProxy, EvaluateRes] | BaseException],
    ) -> tuple[float | None, dict[str, Scalar]]:
        self._record_evaluations(results)
        measured = [(client, result) for client, result in results if result.num_examples]
        return super().aggregate_evaluate(server_round, measured, failures)

    def _record_evaluations(self, results: list[tuple[ClientProxy, EvaluateRes]]) -> None:
        self._rounds.record_evaluations(
            {client.cid: result for client, result in results},
            lambda result: (result.loss, result.num_examples, result.metrics),
            self._accuracy_key,
        )


class FairMessageStrategy(MessageFedAvg):
    """Replaces `flwr.serverapp.strategy.FedAvg`, whose keyword arguments it also accepts."""

    def __init__(
        self,
        *,
        tensor_names: Sequence[str] | None = None,
        loss_key: str | None = None,
        accuracy_key: str | None = None,
        aggregator_options: Mapping[str, Any] | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self._tensor_names = tensor_names
        self._loss_key = loss_key
        self._accuracy_key = accuracy_key
        self._aggregator_options = aggregator_options
        self._evaluate_config: dict[str, Any] = {}
        self._timeout = _EVALUATION_TIMEOUT_SECONDS
        self._record_keys: list[str] = []
        self._rounds: _FairRounds

    def start(self, *arguments: Any, **options: Any) -> Result:
        bound = inspect.signature(super().start).bind(*arguments, **options)
        self._evaluate_config = dict(bound.arguments.get("evaluate_config") or {})
        bound.apply_defaults()
        self._timeout = bound.arguments["timeout"]
        return super().start(*arguments, **options)

    def configure_train(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        if server_round == 1:
            weights = decode_records([arrays])
            self._record_keys = list(weights)
            arrays = ArrayRecord({key: Array(a) for key, a in widen_bfloat16(weights).items()})
            if has_positional_keys(weights):
                values = list(weights.values())
                weights = name_arrays(values, self._tensor_names or generate_tensor_names(values))
            self._rounds = _FairRounds(weights, self._aggregator_options)
        else:
            self._rounds.check_base(list(decode_records([arrays]).values()))
        messages = list(super().configure_train(server_round, arrays, config, grid))
        evaluate_config = ConfigRecord({**self._evaluate_config, "server-round": server_round})
        content = RecordDict({self.arrayrecord_key: arrays, self.configrecord_key: evaluate_config})
        requests = [
            Message(content, node_id, MessageType.EVALUATE)
            for node_id in (message.metadata.dst_node_id for message in messages)
            if str(node_id) not in self._rounds.evaluations
        ]
        if requests:
            replies = grid.send_and_receive(requests, timeout=self._timeout)
            self._record_evaluations(replies)
        return messages

    def aggregate_train(
        self, server_round: int, replies: Iterable[Message]
    ) -> tuple[ArrayRecord | None, MetricRecord | None]:
        contents = _get_contents(replies)
        weights, counts = self._rounds.aggregate(server_round, contents, self._read_weights)
        if weights is None:
            return None, MetricRecord(dict(counts))
        metrics = self.train_metrics_aggr_fn(list(contents.values()), self.weighted_by_key)
        metrics.update(counts)
        arrays = zip(self._record_keys, map(Array, weights.values()), strict=True)
        return ArrayRecord(dict(arrays)), metrics

    def _read_weights(self, content: RecordDict) -> Weights:
        name_by_key = dict(zip(self._record_keys, self._rounds.tensor_names, strict=True))
        weights = decode_records(content.array_records.values())
        return {name_by_key.get(key, key): array for key, array in weights.items()}

    def aggregate_evaluate(
        self, server_round: int, replies: Iterable[Message]
    ) -> MetricRecord | None:
        replies = list(replies)
        self._record_evaluations(replies)
        return super().aggregate_evaluate(server_round, list(filter(self._has_rows, replies)))

    def _has_rows(self, reply: Message) -> bool:
        """Return False for an evaluation of zero rows, which must not enter a mean."""
        records = () if reply.has_error() else reply.content.metric_records.values()
        return all(record.get(self.weighted_by_key) != 0 for record in records)

    def _record_evaluations(self, replies: Iterable[Message]) -> None:
        self._rounds.record_evaluations(
            _get_contents(replies),
            lambda content: read_evaluate_reply(content, self._loss_key, self.weighted_by_key),
            self._accuracy_key,
        )


def _get_contents(replies: Iterable[Message]) -> dict[str, RecordDict]:
    """Return the contents by client ID, and log the replies that are errors."""
    contents = {}
    for reply in replies:
        client_id, message_type = str(reply.metadata.src_node_id), reply.metadata.message_type
        if reply.has_error():
            reason = reply.error.reason
            logger.warning("client %s failed in %s: %s", client_id, message_type, reason)
        else:
            contents[client_id] = reply.content
    return contents
