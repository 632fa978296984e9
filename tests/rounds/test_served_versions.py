"""A server offers a version only if it has loaded that version's schema."""

import pytest

from layerfair._support.serialization import encode_json
from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.members import Caller, list_member_records
from layerfair.rounds.records import Member, OpenRound, Published
from layerfair.rounds.served_versions import select_version
from layerfair.storage.layout import ObjectReference, StoredModel


async def test_server_with_the_previous_schema_offers_no_replaced_model(store):
    puts = list_member_records(Member("a", "hash", 0)) | {
        keys.PUBLISHED: encode_json(Published(5, StoredModel(ObjectReference("new", 1), "d"), 0)),
        keys.OPEN_ROUND: encode_json(OpenRound(6, 0, schema_version=5)),
    }
    await store.commit(Transaction(puts=puts))
    caller = Caller("a", keys.build_key(keys.CREDENTIALS, "hash"))
    with pytest.raises(UnavailableError, match="not yet loaded the schema"):
        await select_version(store, caller, lambda _: True, schema_version=0)
    selection = await select_version(store, caller, lambda _: True, schema_version=5)
    assert selection.version == 5
