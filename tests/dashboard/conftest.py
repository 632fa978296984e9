import pytest
from support.browser import CHROMIUM_PATH, create_page, open_browser


@pytest.fixture
def page():
    """Fails the test on a script error, a policy violation or a request to another origin.

    Playwright runs an event loop while it is open, so it must not outlive the test: asynchronous
    tests of other packages can follow in the same process.
    """
    if CHROMIUM_PATH is None:
        pytest.skip("chromium is not on PATH")
    errors, origins = [], set()

    def record_message(message):
        if message.type == "error" and not message.text.startswith("Failed to load resource"):
            errors.append(message.text)

    with open_browser() as browser:
        page = create_page(browser)
        page.on("pageerror", errors.append)
        page.on("console", record_message)
        page.on("request", lambda request: origins.add(request.url.split("/")[2]))
        yield page
    assert errors == []
    assert len(origins) == 1
