import pytest

from layerfair._support.text import format_duration


@pytest.mark.parametrize(
    ("seconds", "expected"),
    [
        (-3, "0 s"),
        (45.2, "45 s"),
        (59.7, "1 min"),
        (125, "2 min 5 s"),
        (5400, "1 h 30 min"),
        (86396, "1 d"),
        (93600, "1 d 2 h"),
    ],
)
def test_duration_has_at_most_two_units(seconds, expected):
    assert format_duration(seconds) == expected
