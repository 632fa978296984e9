import pytest
from support.released import extract_release


@pytest.fixture(scope="session")
def release_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("release")


@pytest.fixture(scope="session")
def release_environment(release_directory):
    return extract_release(release_directory)
