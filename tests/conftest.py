import pytest

from layerfair.metadata.sqlite import SqliteStore, create_database


@pytest.fixture
async def store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    store = SqliteStore(tmp_path / "metadata.sqlite")
    yield store
    await store.close()
