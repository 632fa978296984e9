"""Members' rows: synthetic teacher data, and label-skewed handwritten digits."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import LayerfairError
from layerfair.simulation.network import Float32Array, IndexArray

_TEACHER_WIDTH = 4
_TEACHER_DEVIATION = 0.68


@dataclass(frozen=True)
class Dataset:
    """All members' rows. A phase is the interval between two shifts of the labelling function."""

    groups: IndexArray
    """Each member's group; 0 is the majority."""
    row_counts: IndexArray
    train_features: Float32Array
    """(rows, features), members consecutive."""
    train_labels: IndexArray
    """(phases, rows)."""
    validation_features: Float32Array
    """(members, rows, features). The test split has the same layout."""
    validation_labels: IndexArray
    """(phases, members, rows). The test split has the same layout."""
    test_features: Float32Array
    test_labels: IndexArray


@dataclass(frozen=True)
class TeacherData:
    """A majority and minority groups, each with its own feature mean and labelling function."""

    majority_count: int = 420
    group_sizes: tuple[int, ...] = (30,) * 6
    feature_count: int = 24
    class_count: int = 2
    majority_log_rows: tuple[float, float] = (5.7, 0.6)
    minority_log_rows: tuple[float, float] = (4.9, 0.4)
    largest_row_share: float = 0.6
    """Share of all training rows that members 0-4 hold."""
    row_scales: tuple[int, ...] = ()
    """Factors on the row counts of members 5, 6 and so on."""
    validation_row_count: int = 48
    test_row_count: int = 500
    group_teacher_weight: float = 1.2
    group_mean_deviation: float = 1.0
    label_noise: float = 0.08
    positive_rate: float | None = None
    """If set, each group's positive rate. Test rows are then half positive, half negative."""
    mislabelled_count: int = 0
    """Members whose training and validation labels are wrong. Their test labels are right."""
    mislabel_rates: tuple[float, ...] = (0.3, 0.5, 0.8)
    shifts_majority: bool = False
    """Whether a shift redraws the majority's labelling function too."""

    def generate_dataset(self, generator: np.random.Generator, phase_count: int) -> Dataset:
        sizes = (self.majority_count, *self.group_sizes)
        groups = np.repeat(np.arange(len(sizes)), sizes)
        row_counts = self._draw_row_counts(generator, groups)
        sampler = _TeacherSampler(self, generator, len(sizes), phase_count)
        mislabelled = generator.choice(np.arange(5, len(groups)), self.mislabelled_count, False)
        rates = dict(
            zip(mislabelled, np.resize(self.mislabel_rates, len(mislabelled)), strict=True)
        )
        train, validation, test = [], [], []
        for index, group in enumerate(groups.tolist()):
            offset = generator.normal(0, 0.15, self.feature_count)
            row_count = row_counts[index]
            features, labels = sampler.draw_rows(
                group, offset, row_count + self.validation_row_count
            )
            if index in rates:
                is_wrong = generator.random(labels.shape[1]) < rates[index]
                labels = (labels + is_wrong) % self.class_count
            train.append((features[:row_count], labels[:, :row_count]))
            validation.append((features[row_count:], labels[:, row_count:]))
            test.append(sampler.draw_test_rows(group, offset))
        return _stack_members(groups, train, validation, test)

    def _draw_row_counts(self, generator: np.random.Generator, groups: IndexArray) -> IndexArray:
        majority = generator.lognormal(*self.majority_log_rows, len(groups))
        minority = generator.lognormal(*self.minority_log_rows, len(groups))
        row_counts = np.maximum(np.where(groups > 0, minority, majority), 60).astype(np.int64)
        share = self.largest_row_share
        row_counts[:5] = row_counts[5:].sum() * share / (1 - share) / 5
        row_counts[5 : 5 + len(self.row_scales)] *= np.array(self.row_scales, np.int64)
        return row_counts


_Rows = tuple[Float32Array, IndexArray]


class _TeacherSampler:
    """Draws labelled rows. The teachers that shift are redrawn in each phase."""

    def __init__(
        self, data: TeacherData, generator: np.random.Generator, group_count: int, phase_count: int
    ) -> None:
        self._data, self._generator = data, generator
        self._means = generator.normal(
            0, data.group_mean_deviation, (group_count, data.feature_count)
        )
        self._means[0] = 0
        self._inner = generator.normal(
            0,
            data.feature_count**-0.5,
            (group_count, phase_count, data.feature_count, _TEACHER_WIDTH),
        )
        output_count = 1 if data.class_count == 2 else data.class_count
        self._outer = generator.normal(
            size=(group_count, phase_count, _TEACHER_WIDTH, output_count)
        )
        self._outer /= np.linalg.norm(self._outer, axis=2, keepdims=True)
        if not data.shifts_majority:
            self._inner[0], self._outer[0] = self._inner[0, 0], self._outer[0, 0]
        self._thresholds = np.zeros(group_count)
        if data.positive_rate is not None:
            latent = generator.normal(size=(50_000, data.feature_count))
            for group in range(group_count):
                scores = self._compute_scores(latent, group, np.True_)
                self._thresholds[group] = np.quantile(scores, 1 - data.positive_rate)

    def draw_rows(self, group: int, offset: NDArray[np.float64], row_count: int) -> _Rows:
        latent = self._generator.normal(size=(row_count, len(offset))) + offset
        in_group = self._generator.random((row_count, 1)) >= 0.1
        scores = self._compute_scores(latent, group, in_group)
        scores += self._generator.normal(0, self._data.label_noise, scores.shape[1:])
        if self._data.class_count == 2:
            labels = (scores > self._thresholds[group * in_group])[..., 0]
        else:
            labels = scores.argmax(axis=2)
        return (latent + in_group * self._means[group]).astype(np.float32), labels.astype(np.int64)

    def draw_test_rows(self, group: int, offset: NDArray[np.float64]) -> _Rows:
        row_count, positive_rate = self._data.test_row_count, self._data.positive_rate
        if positive_rate is None:
            return self.draw_rows(group, offset, row_count)
        # Accuracy on equally many positive and negative rows is balanced accuracy.
        features, labels = self.draw_rows(group, offset, int(row_count / positive_rate))
        indices = np.concatenate(
            [np.resize(np.flatnonzero(labels[0] == label), row_count // 2) for label in (0, 1)]
        )
        return features[indices], labels[:, indices]

    def _compute_scores(
        self, latent: NDArray[np.float64], group: int, in_group: NDArray[np.bool_] | np.bool_
    ) -> NDArray[np.float64]:
        """Return scores of shape (phases, rows, outputs)."""
        shared = self._apply_teacher(latent, 0)
        if group == 0:
            return shared
        weight = self._data.group_teacher_weight
        mixed = (shared + weight * self._apply_teacher(latent, group)) / np.hypot(1, weight)
        return np.where(in_group, mixed, shared)

    def _apply_teacher(self, latent: NDArray[np.float64], group: int) -> NDArray[np.float64]:
        hidden = np.tanh(1.5 * latent @ self._inner[group])
        return np.asarray(hidden @ self._outer[group] / _TEACHER_DEVIATION)


@dataclass(frozen=True)
class DigitsData:
    """Members with one or two classes each, of the 1,797 8x8 digits that scikit-learn ships.

    Data: E. Alpaydin and C. Kaynak, Optical Recognition of Handwritten Digits, UCI Machine
    Learning Repository, CC BY 4.0. A member reports its loss on its training rows, since it has
    only about 12, and is tested on held-out images of its classes.
    """

    member_count: int = 100
    feature_count: int = 64
    class_count: int = 10
    exclusive_classes: tuple[int, ...] = ()
    """If given, only the last member has these classes, and the others have all the rest."""

    def generate_dataset(self, generator: np.random.Generator, phase_count: int) -> Dataset:
        try:
            from sklearn.datasets import load_digits
        except ImportError as error:
            raise LayerfairError(
                "the digits scenario requires scikit-learn: install the 'datasets' extra"
            ) from error
        pixels, labels = load_digits(return_X_y=True)
        features = (pixels / 8 - 0.6).astype(np.float32)
        member_classes: list[set[int]] = [
            {index % 10, (index + int(generator.integers(1, 10)) * (index // 10 % 2)) % 10}
            for index in range(self.member_count)
        ]
        if exclusive := set(self.exclusive_classes):
            shared = set(range(self.class_count)) - exclusive
            member_classes = [*[shared] * (self.member_count - 1), exclusive]
        train_indices: list[list[int]] = [[] for _ in member_classes]
        test_indices: list[list[int]] = [[] for _ in member_classes]
        for label in range(self.class_count):
            indices = generator.permutation(np.flatnonzero(labels == label))
            owners = [index for index, classes in enumerate(member_classes) if label in classes]
            for owner, shard in zip(owners, np.array_split(indices[60:], len(owners)), strict=True):
                train_indices[owner].extend(shard)
                test_indices[owner].extend(indices[:60])

        def select_rows(indices: list[int], row_count: int) -> _Rows:
            selected = np.resize(indices, row_count)
            return features[selected], np.tile(labels[selected], (phase_count, 1))

        groups = np.zeros(self.member_count, np.int64)
        groups[-1] = bool(exclusive)
        validation_row_count = max(32, *map(len, train_indices))
        test_row_count = max(map(len, test_indices))
        return _stack_members(
            groups,
            [select_rows(indices, len(indices)) for indices in train_indices],
            [select_rows(indices, validation_row_count) for indices in train_indices],
            [select_rows(indices, test_row_count) for indices in test_indices],
        )


def _stack_members(
    groups: IndexArray, train: list[_Rows], validation: list[_Rows], test: list[_Rows]
) -> Dataset:
    return Dataset(
        groups=groups,
        row_counts=np.array([len(features) for features, _ in train]),
        train_features=np.concatenate([features for features, _ in train]),
        train_labels=np.concatenate([labels for _, labels in train], axis=1),
        validation_features=np.stack([features for features, _ in validation]),
        validation_labels=np.stack([labels for _, labels in validation], axis=1),
        test_features=np.stack([features for features, _ in test]),
        test_labels=np.stack([labels for _, labels in test], axis=1),
    )
