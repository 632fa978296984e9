"""Time each dashboard page in headless Chromium, against a real server with a long history.

    python benchmarks/dashboard.py [--members 600] [--rounds 1000] [--directory DEPLOYMENT]

A load runs from navigation, with an empty browser cache, to the first frame after the page's data
is rendered. A switch opens the page from the overview. Every sample checks the page's content.
"""

import argparse
import statistics
import sys
import tempfile
from pathlib import Path

from rich.console import Console
from rich.table import Table

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from support.browser import PAGE_NAMES, create_page, open_browser, wait_until_loaded
from support.history import create_history
from support.history_sources import SyntheticSource

from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.protocol.kit import load_kit

# Resolves `window.renderedAt` with the time of the first frame after `main` stops being busy.
OBSERVER_SCRIPT = """
window.observeRender = () => {
  window.renderedAt = new Promise((resolve) => {
    new MutationObserver(() => {
      if (document.querySelector("main").ariaBusy !== "false") return;
      requestAnimationFrame(() => setTimeout(() => resolve(performance.now())));
    }).observe(document, { subtree: true, attributeFilter: ["aria-busy"] });
  });
};
observeRender();
"""
SWITCH_SCRIPT = """async (pageName) => {
  observeRender();
  const startedAt = performance.now();
  location.hash = `page=${pageName}`;
  return (await renderedAt) - startedAt;
}"""
TRANSFER_SCRIPT = """() => performance.getEntries().reduce(
  (sum, entry) => sum + (entry.transferSize ?? 0), 0)"""
BYTES_PER_MEGABIT = 125_000


def list_expected_texts(report):
    return {
        "overview": f"{report['evaluation_count']:,} of {report['member_count']:,} evaluated",
        "releases": "SHA-256",
        "members": "Against the mean",
        "layers": report["layers"][-1]["layer_names"][-1],
        "rounds": f"Round {report['round_number']}:",
        "cluster": report["digest"][:12],
    }


def check_content(page, page_name, expected_texts):
    wait_until_loaded(page, page_name)
    if expected_texts[page_name] not in page.inner_text(f"#page-{page_name}"):
        raise SystemExit(f"page {page_name} lacks the text {expected_texts[page_name]!r}")


def measure_page(browser, url, credential, page_name, expected_texts, arguments):
    """Return the load time and the switch time in milliseconds, and the load's kilobytes."""
    with create_page(browser) as page:
        if arguments.link_mbit:
            throughput = arguments.link_mbit * BYTES_PER_MEGABIT
            conditions = {"downloadThroughput": throughput, "uploadThroughput": throughput}
            session = page.context.new_cdp_session(page)
            session.send("Network.enable")
            session.send(
                "Network.emulateNetworkConditions", conditions | {"offline": False, "latency": 50}
            )
        page.add_init_script(f"sessionStorage.setItem('layerfair-credential', {credential!r});")
        page.add_init_script(OBSERVER_SCRIPT)
        page.goto(f"{url}/#page={page_name}")
        load_milliseconds = page.evaluate("renderedAt")
        kilobytes = page.evaluate(TRANSFER_SCRIPT) / 1000
        check_content(page, page_name, expected_texts)
        page.evaluate(SWITCH_SCRIPT, "rounds" if page_name == "overview" else "overview")
        switch_milliseconds = page.evaluate(SWITCH_SCRIPT, page_name)
        check_content(page, page_name, expected_texts)
    return load_milliseconds, switch_milliseconds, kilobytes


def format_samples(samples):
    return f"{statistics.median(samples):.0f} ({max(samples):.0f})"


def run_benchmark(directory, arguments):
    table = Table("Credential", "Page", "Load, ms", "Switch, ms", "kB", caption="Median (worst)")
    with LocalCluster.open(directory) as cluster, open_browser() as browser:
        with Transport(cluster.admin_kit) as transport:
            expected_texts = list_expected_texts(
                transport.request_json("GET", "/v1/reports/latest")
            )
            transport.request_json("GET", "/v1/reports/1")  # Waits for the archive's index.
        kits = {"administrator": cluster.admin_kit, "member": max(cluster.member_kits.values())}
        for role, kit in kits.items():
            url, credential = cluster.servers[0].url, load_kit(kit).credential
            for name in PAGE_NAMES:
                samples = [
                    measure_page(browser, url, credential, name, expected_texts, arguments)
                    for _ in range(arguments.repeats)
                ]
                loads, switches, sizes = zip(*samples, strict=True)
                table.add_row(
                    role, name, format_samples(loads), format_samples(switches), f"{max(sizes):.0f}"
                )
    Console().print(table)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--members", type=int, default=600)
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--link-mbit", type=float, help="emulate this bandwidth and 50 ms latency")
    parser.add_argument("--directory", type=Path, help="keep the deployment here, or reuse it")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (arguments.directory or Path(temporary_directory)).absolute()
        if not (directory / "servers").exists():
            member_ids = generate_member_ids(arguments.members)
            create_history(directory, SyntheticSource(member_ids, arguments.rounds))
        run_benchmark(directory, arguments)


if __name__ == "__main__":
    main()
