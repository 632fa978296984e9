"""Recognize the spellings that programs and people give one category."""

import re
import unicodedata

# Excel's text formula, leading zeros and a zero fraction, as in ="0742" and 742,0. Three zeros
# after the mark may be a group of thousands.
_INTEGER = re.compile(r"(-?)0*([0-9]{1,200}?)(?:[.,](?:00?|0{4,}))?")
_TEXT_FORMULA = re.compile(r'="(.+)"')
_MIDNIGHT = re.compile(r"([0-9]{4}-[0-9]{2}-[0-9]{2})[ t]00:00:00")


def fold_category(category: str) -> str:
    """Return the same text for spellings that differ in case, width or a number's format."""
    text = unicodedata.normalize("NFKC", category).casefold()
    for pattern in (_TEXT_FORMULA, _MIDNIGHT, _INTEGER):
        if match := pattern.fullmatch(text):
            text = "".join(match.groups())
    return text
