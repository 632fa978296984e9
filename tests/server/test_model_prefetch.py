"""A server that caches a version so slowly that its files are deleted meanwhile."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from layerfair._support.serialization import encode_json
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import Published
from layerfair.server.model_tasks import ModelTasks
from layerfair.storage.catalog import encode_object_records
from layerfair.storage.layout import StoredModel, create_reference
from layerfair.storage.reader import ObjectLostError


@pytest.mark.parametrize("is_released", [True, False])
async def test_only_a_file_that_is_still_referenced_is_reported_lost(store, is_released):
    model = StoredModel(create_reference("model", 8), "digest")
    records = encode_object_records(model.reference)
    published = {keys.PUBLISHED: encode_json(Published(1, model, 0))}
    await store.commit(Transaction({}, published | records))

    async def ensure_cached(network, file):
        await store.commit(Transaction({}, published, list(records) if is_released else []))
        raise ObjectLostError(file.reference.object_id)

    models = SimpleNamespace(ensure_cached=ensure_cached, evict_files=lambda object_ids: None)
    node = SimpleNamespace(network=None, scratch=SimpleNamespace(models=models))
    context = SimpleNamespace(node=node, metadata=store)
    with nullcontext() if is_released else pytest.raises(ObjectLostError):
        await ModelTasks._cache_published_model(SimpleNamespace(_context=context))
