"""Recognize the spellings that programs and people give one category."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Mapping

# Excel's text formula, leading zeros and a zero fraction, as in ="0742" and 742,0. Three zeros
# after the mark may be a group of thousands.
_INTEGER = re.compile(r"(-?)0*([0-9]{1,200}?)(?:[.,](?:00?|0{4,}))?")
_TEXT_FORMULA = re.compile(r'="(.+)"')
_MIDNIGHT = re.compile(r"([0-9]{4}-[0-9]{2}-[0-9]{2})[ t]00:00:00")
_FINAL_PERIOD = re.compile(r"(.*[^\W\d_])\.")


def fold_category(category: str) -> str:
    """Return one text for spellings that differ in case, width, a number's format or a period."""
    text = unicodedata.normalize("NFKC", category).casefold()
    for pattern in (_TEXT_FORMULA, _MIDNIGHT, _INTEGER, _FINAL_PERIOD):
        if match := pattern.fullmatch(text):
            text = "".join(match.groups())
    return text


class CategoryCounts:
    """Counts the rows and the members of each category, over all of its spellings.

    Spellings stay separate if most of their members use several, and so distinguish them.
    """

    def __init__(self) -> None:
        self.row_counts = Counter[str]()
        """By spelling."""
        self._member_counts = Counter[str]()
        self._keys: dict[str, str] = {}
        self._key_member_counts = Counter[str]()
        self._distinguishing_member_counts = Counter[str]()

    def add_frequencies(self, frequencies: Mapping[str, int]) -> None:
        """Add the row counts of one member."""
        self.row_counts.update(frequencies)
        self._member_counts.update(frequencies.keys())
        self._keys |= {name: fold_category(name) for name in frequencies if name not in self._keys}
        keys = Counter(map(self._keys.__getitem__, frequencies))
        self._key_member_counts.update(keys.keys())
        if len(keys) < len(frequencies):
            self._distinguishing_member_counts.update(key for key in keys if keys[key] > 1)

    def compute_frequencies(self, min_member_count: int) -> dict[str, int]:
        """Return the row counts of the categories that enough members have, the highest first."""
        spellings, frequencies = defaultdict(list), dict[str, int]()
        for name, key in self._keys.items():
            if self._key_member_counts[key] >= min_member_count:
                spellings[key].append(name)
        for key, names in spellings.items():
            shared_names = [name for name in names if self._member_counts[name] >= min_member_count]
            is_distinguished = (
                2 * self._distinguishing_member_counts[key] > self._key_member_counts[key]
            )
            if is_distinguished and len(shared_names) > 1:
                frequencies |= {name: self.row_counts[name] for name in shared_names}
            else:
                # A spelling of too few members would identify them.
                name = min(shared_names, key=lambda n: (-self._member_counts[n], n), default=key)
                frequencies[name] = sum(self.row_counts[name] for name in names)
        return dict(sorted(frequencies.items(), key=lambda item: (-item[1], item[0])))
