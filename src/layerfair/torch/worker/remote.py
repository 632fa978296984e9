"""A stand-in worker that the operator runs, on any machine that reaches the servers' API."""

import base64
import hashlib
import json
import logging
import math
from collections.abc import Iterable, Mapping
from dataclasses import asdict, dataclass, replace
from os import PathLike
from threading import Event
from typing import Any
from urllib.parse import urlencode

import numpy as np
from torch import nn

from layerfair.client import ApiError, Client, Model
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.stand_in import StandInRequest
from layerfair.protocol.stand_in_tasks import (
    REFERENCES_PATH,
    RESULT_PATH,
    RESULT_SIZE_HEADER,
    TARGETS_PATH,
    TASK_PATH,
    StandInResult,
    StandInTask,
)
from layerfair.tensors.model_file import view_weights
from layerfair.torch.worker.forward import open_forward
from layerfair.torch.worker.solver import TaskSolver
from layerfair.torch.worker.task_runner import TaskRunner

logger = logging.getLogger("layerfair.worker")

_WAIT_SECONDS = 5


def run_worker(
    kit_directory: str | PathLike[str],
    model: nn.Module | None = None,
    *,
    stop: Event | None = None,
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
) -> None:
    """Compute each version's stand-in update, until interrupted or until `stop` is set.

    Each version is loaded into `model`. Without one, the program in the model file is run. The kit
    needs the role "worker" or "administrator". Several workers may run; the first result stands.
    """
    runner = TaskRunner(TaskSolver(model))
    with Client(
        kit_directory,
        retry_timeout=math.inf,
        state_directory=state_directory,
        model_name=model_name,
    ) as client:
        if (member_id := client.member_id) is not None:
            raise ConfigurationError(
                f"{kit_directory} is the kit of member {member_id!r}; a worker needs one from "
                "`layerfair credential add NAME --role worker`"
            )
        _check_model(client, model)
        logger.info("waiting for members that need a stand-in")
        while not (stop and stop.is_set()):
            query = {"wait": _WAIT_SECONDS}
            if document := client.transport.request_json("GET", TASK_PATH, query=query):
                task = _parse_task(document)
                runner.complete_task(task, _RemoteTaskStore(client, task))


def _parse_task(document: Mapping[str, Any]) -> StandInTask:
    request = document["request"]
    return StandInTask(
        StandInRequest(**request | {"present_member_ids": tuple(request["present_member_ids"])}),
        document["digest"],
        document["reference_ids"],
        document["target_ids"],
        document["release_digest"],
        document["revocation_token"],
        document.get("replacement_version"),
    )


def _check_model(client: Client, module: nn.Module | None) -> None:
    """Fail at the start, instead of days later when the first member is overdue."""
    model = client.fetch_model()
    if module is None and model.program is None:
        raise InvalidModelError(
            "the model file has no program; pass the model, as in --model package.module:create"
        )
    with open_forward(module, model):
        pass


@dataclass(frozen=True)
class _RemoteTaskStore:
    """Implements `TaskStore`. The client retries each request until it has an answer."""

    client: Client
    task: StandInTask

    def read_files(self, member_ids: Iterable[str]) -> tuple[dict[str, bytes], dict[str, bytes]]:
        response = self.client.transport.request_json(
            "POST",
            REFERENCES_PATH,
            body={"member_ids": list(member_ids)},
            required_keys=["references", "targets"],
        )
        references, targets = (
            {key: base64.b64decode(text) for key, text in response[name].items()}
            for name in ("references", "targets")
        )
        return references, targets

    def fetch_model(self) -> Model | None:
        model, task = self.client.fetch_model(), self.task
        return (
            model if (model.version, model.digest) == (task.request.version, task.digest) else None
        )

    def fetch_release(self, model: Model) -> Model | None:
        if (version := self.task.replacement_version) is not None:
            return self._fetch_replacement(model, version)
        release = self.client.fetch_release()
        if release is None or release.digest != self.task.release_digest:
            return None
        return replace(model, published_weights=release.published_weights)

    def _fetch_replacement(self, model: Model, version: int) -> Model | None:
        path = f"/v1/admin/versions/{version}/model"
        try:
            content = self.client.transport.request_bytes("GET", path)
        except ApiError as error:
            if error.code != "not_found":
                raise
            return None
        if hashlib.sha256(content).hexdigest() != self.task.release_digest:
            return None
        return replace(model, published_weights=view_weights(np.frombuffer(content, np.uint8))[0])

    def read_latest_version(self) -> int:
        return int(self.client.get_status()["published_version"])

    def store_targets(self, member_id: str, content: bytes) -> bool:
        query = {
            "member_id": member_id,
            "reference_id": self.task.reference_ids[member_id],
            "release_digest": self.task.release_digest,
        }
        return _send_file(self.client, f"{TARGETS_PATH}?{urlencode(query)}", content)

    def store_result(self, result: StandInResult, content: bytes) -> None:
        document = json.dumps(asdict(result)).encode()
        headers = {RESULT_SIZE_HEADER: str(len(document))}
        _send_file(self.client, RESULT_PATH, document + content, headers)


def _send_file(
    client: Client, path: str, content: bytes, headers: Mapping[str, str] | None = None
) -> bool:
    try:
        client.transport.send_change("PUT", path, content, headers)
    except ApiError as error:
        if error.code != "conflict":
            raise
        logger.info("PUT %s was refused as outdated: %s", path, error)
        return False
    return True
