"""Headless Chromium for the dashboard's tests and benchmark."""

import csv
import shutil
import subprocess
from contextlib import contextmanager

from playwright.sync_api import sync_playwright

from layerfair.protocol.kit import load_kit

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
PAGE_NAMES = ("overview", "releases", "members", "layers", "rounds", "cluster")
TIMEOUT_MILLISECONDS = 60_000
_CHROMIUM_ARGUMENTS = (
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
)


@contextmanager
def open_browser():
    # The fast tier skips the test here. A skip inside Playwright would leave its loop running.
    subprocess.run([CHROMIUM_PATH, "--version"], check=True, capture_output=True)
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(
            executable_path=CHROMIUM_PATH, args=_CHROMIUM_ARGUMENTS
        ) as browser,
    ):
        yield browser


def create_page(browser, **context_options):
    """Return a page with its own cache and storage, which accepts a deployment's private CA."""
    options = {"viewport": {"width": 1360, "height": 900}} | context_options
    page = browser.new_page(ignore_https_errors=True, **options)
    page.set_default_timeout(TIMEOUT_MILLISECONDS)
    return page


def wait_until_loaded(page, page_name):
    page.wait_for_selector(f'nav [data-page="{page_name}"][aria-current]')
    page.wait_for_selector('main[aria-busy="false"]')


def submit_credential(page, credential):
    page.get_by_label("Credential").fill(credential)
    page.keyboard.press("Enter")


def sign_in(page, server_url, kit_directory, page_name="overview"):
    page.goto(f"{server_url}/#page={page_name}")
    submit_credential(page, load_kit(kit_directory).credential)
    wait_until_loaded(page, page_name)


def open_page(page, page_name):
    page.locator(f'nav [data-page="{page_name}"]').click()
    wait_until_loaded(page, page_name)


def show_round(page, round_number):
    page.locator("#round").fill(str(round_number))
    page.keyboard.press("Enter")
    page.wait_for_selector(f'#report-caption strong:text-is("Round {round_number}")')


def get_tile_value(page, label):
    tiles = page.locator(".tile:visible").filter(has=page.locator("dt", has_text=label))
    return tiles.locator(".value")


def list_chart_symbols(page):
    return page.locator("#accuracy-chart .event").all_text_contents()


def read_tooltip(page, round_number):
    """Return the overview's tooltip of `round_number`. The chart must start at round 1."""
    page.locator("#accuracy-chart").focus()
    for key in ("Home", *["ArrowRight"] * (round_number - 1)):
        page.keyboard.press(key)
    return page.inner_text("#accuracy-chart .tooltip")


def list_member_names(page):
    return page.locator("#member-rows bdi").all_inner_texts()


def download_rows(page, button_name):
    with page.expect_download() as download:
        page.get_by_role("button", name=button_name).click()
    with download.value.path().open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))
