"""The status lists exactly the versions from which the latest one does not descend."""

import random
from dataclasses import replace

import pytest

from layerfair.rounds.discarded_versions import join_ranges
from layerfair.rounds.records import Published


@pytest.mark.parametrize(("round_count", "can_undo"), [(100, True), (600, False), (600, True)])
def test_discarded_ranges_are_the_complement_of_the_ancestors(round_count, can_undo):
    for generator in map(random.Random, range(10)):
        published, ancestors = Published(0, None, 0.0), [{0}]
        for version in range(1, round_count):
            parent = version - 1
            if generator.random() < 0.3:
                choices = range(version) if can_undo else sorted(ancestors[-1])
                parent = generator.choice(choices[-5:])
                ranges = [*published.discarded_versions, (parent + 1, version - 1)]
                published = replace(
                    published,
                    discarded_versions=join_ranges(ranges),
                    restores=published.append_restore(version, parent),
                )
            published = replace(published, version=version)
            ancestors.append(ancestors[parent] | {version})
            expected = join_ranges((n, n) for n in range(version) if n not in ancestors[-1])
            assert published.list_discarded_ranges() == expected
