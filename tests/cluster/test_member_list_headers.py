"""The column of IDs is chosen from the header row, and never from a data cell or a title."""

import pytest

from layerfair.cluster.member_list import read_member_list
from layerfair.errors import ConfigurationError


def read_text(tmp_path, text, column=None):
    (tmp_path / "members.csv").write_text(text)
    return read_member_list(tmp_path / "members.csv", column)


@pytest.mark.parametrize(
    "text",
    [
        "name,state\nAkron CU,OH\nBoise CU,ID\nCary CU,NC\n",
        "name;status\nAkron CU;Member\nBoise CU;Applicant\nCary CU;Member\n",
        "Members,State\nAkron CU,OH\nBoise CU,ID\nCary CU,NC\n",
        "Name,Members\nAkron CU,18250\nBoise CU,4411\nCary CU,960\n",
        "Members\nName,State\nAkron CU,OH\nBoise CU,ID\nCary CU,NC\n",
        "Members,\nAs of January,\n\nState,Name\nOH,Akron CU\nID,Boise CU\nNC,Cary CU\n",
        "Members\nname\nAkron CU\nBoise CU\nCary CU\n",
        "Name,Alliance\nmember_id,state\nAkron CU,OH\nBoise CU,ID\nCary CU,NC\n",
    ],
)
def test_names_are_enrolled(tmp_path, text):
    assert read_text(tmp_path, text) == ["Akron CU", "Boise CU", "Cary CU"]


@pytest.mark.parametrize(
    ("text", "column", "expected_ids"),
    [
        ('Credit union,Members\nAkron CU,"18,250"\nBoise CU,960\n', "members", ["18,250", "960"]),
        ("Name,Alliance\nid,city\n7,Akron\n", "id", ["7"]),
        ("name\nAkron CU\nID\nCary CU\n", "name", ["Akron CU", "ID", "Cary CU"]),
        ("Members\nAkron CU\nMember\nCary CU\n", "members", ["Akron CU", "Member", "Cary CU"]),
    ],
)
def test_ambiguous_column_must_be_named(tmp_path, text, column, expected_ids):
    with pytest.raises(ConfigurationError, match="--id-column"):
        read_text(tmp_path, text)
    assert read_text(tmp_path, text, column) == expected_ids
