import pytest
from support.released import COMMIT_BY_RELEASE, extract_release


@pytest.fixture(scope="session", params=list(COMMIT_BY_RELEASE))
def release(request):
    return request.param


@pytest.fixture(scope="session")
def release_directory(tmp_path_factory, release):
    return tmp_path_factory.mktemp("release")


@pytest.fixture(scope="session")
def release_environment(release, release_directory):
    return extract_release(release, release_directory)
