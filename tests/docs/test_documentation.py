"""The links and the examples of the manual."""

import re
import runpy
from pathlib import Path

import numpy as np
import pytest

from layerfair import Evaluation

REPOSITORY = Path(__file__).parents[2]
PAGES = sorted([*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")])


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def run_first_example(page_name, **namespace):
    text = (REPOSITORY / "docs" / page_name).read_text()
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], namespace)
    return namespace


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_relative_link_has_a_target(page):
    broken_links = []
    for name, anchor in re.findall(r"\]\((?!https:)([^)#]*)#?([^)]*)\)", read_prose(page)):
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{name}#{anchor}")
    assert broken_links == []


def test_readme_links_every_page():
    text = (REPOSITORY / "README.md").read_text()
    names = [page.relative_to(REPOSITORY).as_posix() for page in PAGES]
    assert [name for name in names if f"]({name})" not in text] == ["README.md"]


def test_aggregator_example_releases_a_trained_model():
    generator = np.random.default_rng(0)
    optima = {f"bank-{index}": 1 + 0.1 * generator.normal(size=20) for index in range(5)}

    def evaluate_members(weights):
        return {
            member_id: Evaluation(np.mean((weights["weight"] - optimum) ** 2), None, 100)
            for member_id, optimum in optima.items()
        }

    def train_member(member_id, weights):
        return {"weight": 0.02 * (optima[member_id] - weights["weight"])}

    namespace = run_first_example(
        "aggregator.md",
        initial_weights={"weight": np.zeros(20)},
        round_count=25,
        evaluate_members=evaluate_members,
        train_member=train_member,
    )
    release = namespace["releases"].current
    assert release.number >= 2
    assert max(evaluation.loss for evaluation in evaluate_members(release.weights).values()) < 0.5


def test_custom_simulation_example_favours_the_worst_members(capsys):
    runpy.run_path(REPOSITORY / "examples" / "custom_simulation.py")
    scores = dict(line.split() for line in capsys.readouterr().out.splitlines())
    assert float(scores["fair"]) > float(scores["fedavg"]) + 0.05
