"""An export tells every tenant from every other."""

import csv
import io
from argparse import Namespace

import pytest

from ringserve.cli import usage
from ringserve.protocol.usage import Answer, Query


@pytest.mark.parametrize("names", [("=1+1", "'=1+1"), ("a\N{NO-BREAK SPACE}b", r"a\xa0b")])
def test_two_tenants_never_share_a_name_in_csv(capsys, names):
    query = Query(("tenant",))
    lines = [dict.fromkeys(usage._columns(query.by), 1) | {"tenant": name} for name in names]
    usage._report(Namespace(csv=True, json=False, require_complete=False), query, lines, Answer())
    written = [row["tenant"] for row in csv.DictReader(io.StringIO(capsys.readouterr().out))]
    assert len(set(written)) == len(written) == 2
