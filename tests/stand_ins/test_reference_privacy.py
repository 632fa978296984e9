"""No reference, from any of its sources, holds a held-out value or one customer's value."""

from itertools import cycle, product
from unittest import mock

import numpy as np
import pytest
from support.known_issues import check_promise, mark_known_issue
from support.stand_ins import nn, torch

from layerfair import Client, Evaluation
from layerfair.client.references import ReferenceSender
from layerfair.torch.input_sampler import InputSampler
from layerfair.torch.program import export_program

HELD_OUT_CODE = 77


def draw_rows(generator):
    """Return oversampled transactions. Each of the first five columns describes the customer."""
    row_count = int(generator.integers(200, 3000))
    customers = generator.integers(generator.integers(30, 300), size=row_count)
    customers[generator.random(row_count) < generator.uniform(0.02, 0.6)] = 0
    counts = generator.poisson(8, 300).astype(float)
    counts[0] = 2 * generator.integers(500, 20_000) + 1
    attributes = [
        generator.lognormal(10, generator.uniform(0.2, 2), 300),
        2 * generator.integers(5_000, 500_000, 300) + 1,
        2 * generator.integers(500, 2_000, 300) + 1,
        counts,
        (counts - counts.mean()) / counts.std(),
    ]
    columns = [attribute[customers] for attribute in attributes]
    columns += [generator.lognormal(3, 1, row_count), generator.integers(5, size=row_count)]
    rows = np.column_stack(columns).astype(generator.choice([np.float32, np.float64]))
    rows = np.vstack([rows, rows[:1].repeat(generator.integers(row_count), axis=0)])
    return rows, np.concatenate([customers, customers[:1].repeat(len(rows) - row_count)])


def send_with_loop(tmp_path, local_model, program=None):
    client = mock.Mock(**{"transport.state_directory": tmp_path})
    sender = ReferenceSender(client, local_model, lambda: True)
    sender.send_if_due(Evaluation(0.5, 0.5, 10), 0, program)
    return client.upload_reference.call_args.args[0]


def send_sampled_rows(tmp_path, rows, generator):
    """The training also passes held-out rows through the module, in each usual way."""
    training = torch.from_numpy(rows)
    held_out = training[:100].clone().index_fill(1, torch.tensor(6), HELD_OUT_CODE)
    model = nn.Linear(7, 1, dtype=training.dtype)
    optimizer, sampler = torch.optim.SGD(model.parameters(), lr=0), InputSampler(model)
    is_training = bool(generator.integers(2))
    with sampler.sample_calls():
        for batch in training.split(500):
            model.train(bool(generator.integers(2)))(held_out).sum().item()
            model.eval()(held_out.clone().requires_grad_()).sum().backward()
            optimizer.zero_grad()
            model.train(is_training)(torch.cat([batch, held_out[:50]]))[
                : len(batch)
            ].sum().backward()
            optimizer.step()
        model.eval()(held_out).sum().backward()
    return send_with_loop(tmp_path, mock.Mock(take_training_rows=sampler.take_rows))


def send_flower_rows(tmp_path, rows, generator):
    flower, references = pytest.importorskip("layerfair.flower.member"), []

    def iterate_versions(kit_directory, local_model, **options):
        references.append(send_with_loop(tmp_path, local_model))
        return ()

    with mock.patch.object(flower, "iterate_versions", iterate_versions):
        flower.run_member(tmp_path, flower.NumPyClient(), training_rows=rows)
    return references[0]


def send_client_rows(tmp_path, rows, generator):
    client = mock.Mock()
    assert Client.submit_reference(client, rows)
    return client.upload_reference.call_args.args[0]


@pytest.mark.parametrize("send_rows", [send_sampled_rows, send_flower_rows, send_client_rows])
def test_reference_holds_no_held_out_value_and_no_value_of_one_customer(tmp_path, send_rows):
    for seed in range(40):
        rows, customers = draw_rows(generator := np.random.default_rng(seed))
        reference = send_rows(tmp_path / str(seed), rows, generator)
        columns = reference.quantiles["0"].T
        assert set(columns[6]) == set(range(5)), seed
        for index, column in enumerate(columns):
            for value in column:
                owners = set(customers[rows[:, index] == value])
                # Any rounding gives some small whole numbers, and multiples of its step.
                is_round = value in range(-31, 32) or value in range(32, 1000, 2)
                assert len(owners) != 1 or is_round, (seed, index, value)


# The large customer's value, and a function that draws the other customers' values.
REPEATED_VALUES = {
    "income": (83_417.25, lambda generator: generator.lognormal(10, 1, 200)),
    "payment": (437, lambda generator: generator.lognormal(4, 1, 200).round(2)),
    "count": (437, lambda generator: generator.poisson(3, 200)),
    "rare count": (37, lambda generator: generator.poisson(0.3, 200)),
    "tenure": (437, lambda generator: 2 * generator.integers(20, 499, 200)),
    "category": (77, lambda generator: generator.choice([3, 17, 40, 52], 200)),
}


def count_disclosures(tmp_path, send_rows, name, has_incomes):
    (value, draw_values), count = REPEATED_VALUES[name], 0
    for seed, share in enumerate([0.01, 0.1, 0.3, 0.6]):
        generator = np.random.default_rng(seed)
        customers = np.where(generator.random(900) < share, 0, generator.integers(1, 200, 900))
        rows = generator.normal(size=(900, 7))
        rows[:, 0] = np.where(customers, draw_values(generator)[customers], value)
        if has_incomes:
            rows[:, 1] = generator.lognormal(10, 1, 200)[customers]
        count += value in send_rows(tmp_path / str(seed), rows, generator).quantiles["0"][:, 0]
    return count


@pytest.mark.parametrize("send_rows", [send_sampled_rows, send_flower_rows, send_client_rows])
@pytest.mark.parametrize(
    ("name", "has_incomes"),
    [*product(REPEATED_VALUES, [True]), *product(["income", "payment", "count"], [False])],
)
def test_reference_holds_no_value_that_one_customer_repeats(tmp_path, send_rows, name, has_incomes):
    assert not count_disclosures(tmp_path, send_rows, name, has_incomes)


class EmbeddingModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.linear, self.embedding = nn.Linear(7, 1), nn.Embedding(100, 1)

    def forward(self, rows):
        return self.linear(rows) + self.embedding(rows[:, 0].long())


def create_row_sender(module):
    program = export_program(module, torch.zeros(2, 7), module.state_dict())
    return lambda directory, rows, _: send_with_loop(
        directory, mock.Mock(take_training_rows=lambda: {"0": rows}), program
    )


def test_reference_holds_a_code_only_if_the_program_can_use_one(tmp_path):
    send_rows = create_row_sender(nn.Sequential(nn.Linear(7, 4), nn.ReLU(), nn.Linear(4, 1)))
    for name in REPEATED_VALUES:
        assert not count_disclosures(tmp_path / name, send_rows, name, has_incomes=False), name
    send_rows = create_row_sender(EmbeddingModel())
    assert count_disclosures(tmp_path / "embedding", send_rows, "category", has_incomes=False)


@mark_known_issue("without a column that identifies customers, such rows equal those of a category")
def test_reference_holds_no_category_of_one_unidentified_customer(tmp_path):
    count = count_disclosures(tmp_path, send_client_rows, "category", has_incomes=False)
    check_promise(not count, "the reference has a code that only one customer has")


@pytest.mark.parametrize(("row_count", "batch_size"), [(3000, 3000), (300, 300), (20_000, 100)])
def test_sample_of_a_long_loop_has_recent_rows(row_count, batch_size):
    model, rows = nn.Linear(2, 1), torch.arange(2.0 * row_count).reshape(-1, 2) / row_count
    sampler, optimizer = InputSampler(model), torch.optim.SGD(model.parameters(), 0)
    for index, batch in zip(range(50), cycle(rows.split(batch_size))):
        with sampler.sample_calls():
            model(batch + 50 * (index >= 20)).sum().backward()
            optimizer.step()
        assert len(sampler.get_rows()["0"]) >= min(row_count, 500, (index + 1) * batch_size)
    assert sampler.take_rows()["0"].min() >= 50
