"""The order in which a client prefers healthy, slow and failed servers."""

import ssl
from email.message import Message

from layerfair.client.pool import ServerPool
from layerfair.protocol.readiness import SLOW_HEADER


def test_slow_server_is_used_only_when_all_others_have_failed(monkeypatch):
    monkeypatch.setattr("layerfair.client.pool._RECOVERY_PROBE_SECONDS", 3600)
    pool = ServerPool(["https://a", "https://b", "https://c"], ssl.create_default_context(), 0)
    first_url, slow_url, last_url = pool.urls
    pool.mark_failed(first_url)
    pool.record_headers(slow_url, headers := Message())
    assert pool.get_preferred_url() == slow_url
    headers[SLOW_HEADER] = "true"
    pool.record_headers(slow_url, headers)
    assert pool.get_preferred_url() == last_url
    pool.mark_failed(last_url)
    assert pool.get_preferred_url() == slow_url
