from layerfair.rounds.discarded_versions import MAX_RANGE_COUNT, merge_ranges


def test_overlapping_ranges_merge_and_empty_ones_are_dropped():
    assert merge_ranges([(7, 9), (2, 4), (3, 3), (10, 12), (20, 19), (2, 4)]) == ((2, 4), (7, 12))


def test_the_oldest_ranges_stay_covered():
    ranges = [(10 * index, 10 * index + 1) for index in range(MAX_RANGE_COUNT + 2)]
    assert merge_ranges(ranges) == ((0, 21), *ranges[3:])


def test_retained_version_between_old_ranges_is_not_covered():
    ranges = [(version, version) for version in range(0, 2 * (MAX_RANGE_COUNT + 3), 2)]
    assert merge_ranges(ranges, [3])[:3] == ((0, 2), (4, 6), (8, 8))
