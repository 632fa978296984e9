from layerfair._support.ranges import join_ranges


def test_overlapping_ranges_merge_and_empty_ones_are_dropped():
    assert join_ranges([(7, 9), (2, 4), (3, 3), (10, 12), (20, 19), (2, 4)]) == ((2, 4), (7, 12))
