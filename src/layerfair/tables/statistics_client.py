"""The calls with which the operator and the members compute statistics."""

import json
from collections.abc import Mapping, Sequence
from os import PathLike
from typing import Any, Self
from urllib.parse import urlencode

from layerfair.admin.session import AdminSession
from layerfair.client.call import Call
from layerfair.client.transport import DEFAULT_RETRY_TIMEOUT_SECONDS, Transport
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.statistics import (
    DEFAULT_MIN_MEMBER_COUNT,
    Contribution,
    StatisticsDetails,
    StatisticsRequest,
    StatisticsResult,
    StatisticsStatus,
    parse_document,
    validate_request_name,
)
from layerfair.tables.reading import TableSource, read_table
from layerfair.tables.summary import summarize_table

_PUBLICATION_STALL_SECONDS = 300.0


def _get_path(name: str, prefix: str = "/v1") -> str:
    return f"{prefix}/statistics/{validate_request_name(name)}"


class StatisticsClient:
    """Every call retries across servers, and can be repeated after a failure.

    `kit` is a kit directory, or the transport of an open client.
    """

    def __init__(
        self,
        kit: str | PathLike[str] | Transport,
        *,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        self._owns_transport = not isinstance(kit, Transport)
        if not isinstance(kit, Transport):
            kit = Transport(kit, retry_timeout=retry_timeout)
        self._transport, self._session = kit, AdminSession(kit)

    def create_request(
        self,
        name: str,
        numeric_columns: Sequence[str] = (),
        categorical_columns: Sequence[str] = (),
        histogram_edges: Mapping[str, Sequence[float]] | None = None,
        min_member_count: int = DEFAULT_MIN_MEMBER_COUNT,
    ) -> None:
        """As the operator, ask the members for statistics of these columns."""
        fields: dict[str, Any] = {
            "numeric_columns": numeric_columns,
            "categorical_columns": categorical_columns,
            "histogram_edges": histogram_edges or {},
            "min_member_count": min_member_count,
        }
        content = json.dumps(fields, default=lambda array: array.tolist())
        request = parse_document(StatisticsRequest, content, "the request")
        self._session.apply("PUT", _get_path(name, "/v1/admin"), request.model_dump())

    def cancel_request(self, name: str) -> None:
        """As the operator, delete the contributions to an unpublished request."""
        self._session.apply("DELETE", _get_path(name, "/v1/admin"))

    def publish_result(self, name: str, *, allow_extreme: Sequence[str] = ()) -> StatisticsResult:
        """As the operator, pool the contributions. The result is final.

        `allow_extreme` names the columns whose extreme values their members have confirmed.
        """
        path = f"{_get_path(name, '/v1/admin')}/publish"
        if allow_extreme:
            path += "?" + urlencode({"allow_extreme": allow_extreme}, doseq=True)

        def attempt_publication(call: Call) -> None:
            timeout = _PUBLICATION_STALL_SECONDS
            with call.open_response("POST", path, stall_timeout=timeout) as connection:
                connection.read_no_content()

        self._transport.execute(f"POST {path}", attempt_publication, timeout=None)
        from layerfair.admin.published_statistics import save_publication  # No member needs it.

        save_publication(self._session, name)
        return self.fetch_result(name)

    def list_requests(self) -> list[StatisticsStatus]:
        documents = self._session.get("/v1/statistics")["statistics"]
        return [StatisticsStatus.model_validate(item, extra="ignore") for item in documents]

    def fetch_request(self, name: str) -> StatisticsDetails:
        return StatisticsDetails.model_validate(self._session.get(_get_path(name)), extra="ignore")

    def fetch_result(self, name: str) -> StatisticsResult:
        if (details := self.fetch_request(name)).result is None:
            raise LayerfairError(
                f"statistics {name!r} are {details.state}, and have no result until the operator "
                f"publishes them; {details.member_count} of at least "
                f"{details.request.min_member_count} members have contributed"
            )
        return details.result

    def compute_contribution(
        self, name: str, source: TableSource, *, decimal: str | None = None, encoding: str = "utf-8"
    ) -> Contribution:
        """Return all that `contribute_table` would send."""
        request = self.fetch_request(name).request
        columns = request.numeric_columns, request.categorical_columns
        table = read_table(source, *columns, decimal=decimal, encoding=encoding)
        return summarize_table(table, request)

    def contribute_table(
        self,
        name: str,
        source: TableSource,
        *,
        replace: bool = False,
        decimal: str | None = None,
        encoding: str = "utf-8",
    ) -> Contribution:
        """As a member, send the summary of a table, and return it once it is durable.

        It counts once, however often it is sent. Other values than before need `replace`.
        """
        if self._transport.kit.member_id is None:
            raise ConfigurationError(
                f"{self._transport.kit.directory} is not a member's kit; only members contribute"
            )
        contribution = self.compute_contribution(name, source, decimal=decimal, encoding=encoding)
        number = self.fetch_request(name).contribution_number + 1 if replace else 1
        self._transport.send_change(
            "PUT",
            f"{_get_path(name)}/contribution?number={number}",
            contribution.model_dump_json().encode(),
            {"Content-Type": "application/json"},
        )
        return contribution

    def close(self) -> None:
        if self._owns_transport:
            self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
