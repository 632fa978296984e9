"""A stand-in worker that the operator runs, on any machine that reaches the servers' API."""

import base64
import json
import logging
import math
from collections.abc import Mapping
from dataclasses import asdict, replace
from os import PathLike
from threading import Event
from typing import Any
from urllib.parse import urlencode

from torch import nn

from layerfair.client import ApiError, Client
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.stand_in import StandInRequest
from layerfair.protocol.stand_in_tasks import (
    REFERENCES_PATH,
    RESULT_PATH,
    RESULT_SIZE_HEADER,
    TARGETS_PATH,
    TASK_PATH,
    StandInTask,
)
from layerfair.torch.worker.forward import open_module_forward, open_program_forward
from layerfair.torch.worker.solver import TaskSolver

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
    solver = TaskSolver(model)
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
                _complete_task(client, solver, _parse_task(document))


def _parse_task(document: Mapping[str, Any]) -> StandInTask:
    request = document["request"]
    return StandInTask(
        StandInRequest(**request | {"present_member_ids": tuple(request["present_member_ids"])}),
        document["digest"],
        document["reference_ids"],
        document["target_ids"],
        document["release_digest"],
        document["revocation_token"],
    )


def _check_model(client: Client, module: nn.Module | None) -> None:
    """Fail at the start, instead of days later when the first member is overdue."""
    model = client.fetch_model()
    if module is None and model.program is None:
        raise InvalidModelError(
            "the model file has no program; pass the model, as in --model package.module:create"
        )
    with open_program_forward(model) if module is None else open_module_forward(module, model):
        pass


def _complete_task(client: Client, solver: TaskSolver, task: StandInTask) -> None:
    for member_ids in solver.list_outdated_batches(task):
        response = client.transport.request_json(
            "POST",
            REFERENCES_PATH,
            body={"member_ids": member_ids},
            required_keys=["references", "targets"],
        )
        references, targets = (
            {key: base64.b64decode(text) for key, text in response[name].items()}
            for name in ("references", "targets")
        )
        solver.add_files(task, references, targets)
    model = client.fetch_model()
    if (model.version, model.digest) != (task.request.version, task.digest):
        return
    if solver.select_members(task):
        if (release := client.fetch_release()) is None or release.digest != task.release_digest:
            return
        files = solver.add_targets(replace(model, published_weights=release.published_weights))
        for member_id, file in files.items():
            query = {"member_id": member_id, "reference_id": task.reference_ids[member_id]}
            query["release_digest"] = release.digest
            _send_file(client, f"{TARGETS_PATH}?{urlencode(query)}", file)
    result, content = solver.solve_task(task, model)
    document = json.dumps(asdict(result)).encode()
    _send_file(client, RESULT_PATH, document + content, {RESULT_SIZE_HEADER: str(len(document))})


def _send_file(
    client: Client, path: str, content: bytes, headers: Mapping[str, str] | None = None
) -> None:
    try:
        client.transport.send_change("PUT", path, content, headers)
    except ApiError as error:
        if error.code != "conflict":
            raise
        logger.info("PUT %s was refused as outdated: %s", path, error)
