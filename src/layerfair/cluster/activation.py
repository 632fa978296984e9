"""Create a deployment's cluster from its running, empty servers, at most once.

An activation is valid for one server process, so no copy of a server directory can replay it. It is
recorded beside the key that signs it, before it is sent. Before that, each server stores its nonce,
so that a restart is not mistaken for a lost disk. See journal/activation.md.
"""

import ssl
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

from layerfair._support.quorum import get_majority_count
from layerfair._support.serialization import decode_json
from layerfair.client.connection import create_http_connection
from layerfair.cluster.activation_record import (
    ActivationRecord,
    get_activation_path,
    read_activation_record,
    record_running_cluster,
    write_activation_record,
)
from layerfair.cluster.locks import lock_directory
from layerfair.cluster.probes import find_running_server
from layerfair.cluster.provisioning import Deployment
from layerfair.config import ServerAddress
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.protocol.activation import ACTIVATION_PATH, PREPARATION_PATH, ActivationState
from layerfair.tls.signatures import sign_message

_REQUEST_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.1
# Servers start a moment apart, and one that misses the activation needs a rejoin and a repair.
_ABSENT_SERVER_TIMEOUT_SECONDS = 3.0


class ActivationTimeoutError(UnavailableError):
    def __init__(self, timeout: float, problem: str) -> None:
        super().__init__(
            f"no cluster after {timeout:g} s: {problem}. Start a majority of the servers with "
            "`layerfair server DIRECTORY`, and run this command again"
        )
        self.problem = problem


def choose_founders(
    record: ActivationRecord, states: Collection[ActivationState], server_count: int
) -> list[ActivationState] | None:
    """Return the empty servers to activate now, or None if only a second cluster could form.

    No server in `states` is active. Once a majority may have been activated, they may have
    acknowledged writes, and no other disk may found the cluster under one of their names.
    """
    majority_count = get_majority_count(server_count)
    founding_names = {state.server_name for state in states if state.stage == "founding"}
    empty_states = [state for state in states if state.stage == "empty"]
    may_have_run = len(founding_names.union(record.nonces)) >= majority_count

    def is_eligible(state: ActivationState) -> bool:
        nonce = state.founder_nonce
        is_other_disk = record.nonces.get(state.server_name, nonce) != nonce
        return not (record.has_run or (may_have_run and is_other_disk))

    founders = list(filter(is_eligible, empty_states))
    if len(founding_names) + len(founders) >= majority_count:
        return founders
    excluded_count = len(empty_states) - len(founders)
    return None if server_count - excluded_count < majority_count else []


def _check_superseded_servers_stopped(restored: Deployment, urls: Collection[str]) -> None:
    """Raise if a server runs at one of `urls`, even one that is paused or lacks a majority."""
    own_urls = {address.url for address in restored.list_addresses()}
    ca_path = restored.authority_directory / "ca.pem"
    # At a reused address, the restore's own empty server runs, but is not ready.
    if url := find_running_server(sorted(set(urls) - own_urls), ca_path) or find_running_server(
        sorted(own_urls.intersection(urls)), ca_path, is_readiness_required=True
    ):
        raise ConfigurationError(
            f"{url} still runs. {restored.directory} is a restore, and activating it seals that "
            "server's deployment permanently. To test the backup, run `layerfair backup rehearse` "
            "instead. To replace that deployment, stop its servers, or pass --seal-running. "
            "Nothing was changed"
        )


class Activator:
    def __init__(
        self, deployment: Deployment, is_unused: bool = False, seals_running: bool = False
    ) -> None:
        """`is_unused` states that a deployment from before 0.5, which has no record, never ran.

        Without `seals_running`, a restore is not activated while a server that it would seal runs.
        """
        self._seals_running = seals_running
        self._config = deployment.load_server_configs()[0]
        self._deployment = deployment
        self._deployment_id = read_deployment_id(self._config)
        self._record_path = get_activation_path(deployment.authority_directory, self._deployment_id)
        self._addresses = {address.name: address for address in deployment.list_addresses()}
        self._context = ssl.create_default_context(cafile=self._config.ca_path)
        self._is_unused = is_unused

    def advance(self, awaited_names: Collection[str] | None = None) -> str | None:
        """Take the next step. Return what to wait for, or None once the cluster exists.

        Nothing is sent until `awaited_names` listen, which by default are all servers.
        """
        record = read_activation_record(self._record_path)  # The states must not be older.
        states, problems = self._send_requests(dict.fromkeys(self._addresses))
        if any(state.stage == "active" for state in states):
            record_running_cluster(self._record_path)
            return None
        absent_names = [name for name in problems if isinstance(problems[name], ConnectionError)]
        if not any(awaited_names is None or name in awaited_names for name in absent_names):
            problems |= self._activate_founders(record, states)
        descriptions = [
            f"{name} at {self._addresses[name].url}: {problems[name]}" for name in problems
        ]
        return "; ".join(descriptions) or (
            "the servers are forming the cluster. If this lasts, their logs say why"
        )

    def _choose_founders(
        self, record: ActivationRecord, states: Collection[ActivationState]
    ) -> list[ActivationState]:
        if (founders := choose_founders(record, states, len(self._addresses))) is None:
            names = ", ".join(state.server_name for state in states if state.stage == "empty")
            raise ConfigurationError(
                f"the deployment of {self._deployment.directory} was activated before, and its "
                f"data is missing on {names}. A second cluster would use version numbers again, "
                "and accept revoked credentials. Start the servers with their data directories, or "
                "restore a backup. If it has never served a member, write a new directory with "
                "`layerfair init`, `backup restore`, or `move abandon` and `move prepare`"
            )
        return founders

    def _activate_founders(
        self, record: ActivationRecord | None, states: Collection[ActivationState]
    ) -> dict[str, BaseException]:
        """Prepare, record and activate the eligible servers. Return the errors by name."""
        authority, path = self._deployment.load_trusted_authority(self._config), self._record_path

        def sign_states(signed: Iterable[ActivationState], action: str) -> dict[str, str | None]:
            return {
                s.server_name: sign_message(authority, s.encode_message(action)) for s in signed
            }

        if not (record or self._is_unused):
            raise ConfigurationError(
                f"{path} is missing, as in directories from before 0.5, so the servers may "
                "have run. If they have, start them with their data directories, or restore a "
                "backup. If they never have, add --never-started"
            )
        with lock_directory(self._deployment.authority_directory):
            if read_activation_record(path) != record:
                return {}  # Another command has advanced, so `states` may be outdated.
            record = record or ActivationRecord()
            founders = self._choose_founders(record, states)
            if founders and not (self._seals_running or record.nonces):
                _check_superseded_servers_stopped(self._deployment, record.superseded_urls)
            signatures = sign_states((s for s in founders if s.stored_nonce == ""), "preparation")
            prepared, problems = self._send_requests(signatures, PREPARATION_PATH)
            states = [*prepared, *(s for s in states if s.server_name not in signatures)]
            founders = self._choose_founders(record, states)
            nonces = record.nonces | {state.server_name: state.founder_nonce for state in founders}
            if nonces != record.nonces:
                write_activation_record(path, replace(record, nonces=nonces))
        return problems | self._send_requests(sign_states(founders, "activation"))[1]

    def _send_requests(
        self, signatures: Mapping[str, str | None], path: str = ACTIVATION_PATH
    ) -> tuple[list[ActivationState], dict[str, BaseException]]:
        """Send each named server its signature, or only read its state. Also return the errors."""
        with ThreadPoolExecutor(len(self._addresses)) as executor:
            futures = {
                name: executor.submit(self._send_request, self._addresses[name], path, signature)
                for name, signature in signatures.items()
            }
        problems = {name: error for name, f in futures.items() if (error := f.exception())}
        return [f.result() for name, f in futures.items() if name not in problems], problems

    def _send_request(
        self, address: ServerAddress, path: str, signature: str | None
    ) -> ActivationState:
        connection = create_http_connection(address.url, self._context, _REQUEST_TIMEOUT_SECONDS)
        with closing(connection):
            connection.request("POST" if signature else "GET", path, signature)
            response = connection.getresponse()
            body = response.read()
        if response.status != 200:
            raise UnavailableError(f"status {response.status}: {body.decode(errors='replace')}")
        state = decode_json(ActivationState, body, is_partial=True)
        if (state.deployment_id, state.server_name) != (self._deployment_id, address.name):
            raise UnavailableError(
                f"{state.server_name} of deployment {state.deployment_id} answers there; "
                f"expected deployment {self._deployment_id}"
            )
        return state


def activate_cluster(
    deployment: Deployment,
    timeout: float,
    on_wait: Callable[[str], None] = lambda problem: None,
    is_unused: bool = False,
    seals_running: bool = False,
) -> None:
    """Return once the cluster exists, which needs a majority of its servers. It may not be ready.

    This can be repeated, also after an interruption. Raises ConfigurationError instead of creating
    a second cluster, and ActivationTimeoutError after `timeout` seconds.
    """
    activator = Activator(deployment, is_unused, seals_running)
    start_time, last_problem = time.monotonic(), None
    while True:
        elapsed_seconds = time.monotonic() - start_time
        awaits_all = elapsed_seconds < min(_ABSENT_SERVER_TIMEOUT_SECONDS, timeout / 2)
        if (problem := activator.advance(None if awaits_all else ())) is None:
            return
        if elapsed_seconds >= timeout:
            raise ActivationTimeoutError(timeout, problem)
        if problem != last_problem and not awaits_all:
            on_wait(last_problem := problem)
        time.sleep(_POLL_SECONDS)
