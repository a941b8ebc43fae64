import pytest

from ringserve.protocol.plan.expand import expand, read_hosts, read_split
from ringserve.protocol.plan.schema import Ring, Stage
from ringserve.protocol.plan.values import PlanError

TABLE = "ring,host,stages,device\neast,h1,2,\nwest,h3,1,cuda:1\neast,h2,,\n"
RINGS = [
    Ring("east", (Stage("h1", 0, 1), Stage("h1", 2, 6), Stage("h2", 7, 11))),
    Ring("west", (Stage("h3", 0, 11, "cuda:1"),)),
]


def rings(table, splits=("2, 2x5", "12")):
    return list(expand(read_hosts(table), [read_split(split) for split in splits]))


@pytest.mark.parametrize(
    "table",
    [
        TABLE,
        TABLE.replace("\n", "\r\n"),
        TABLE.replace(",", ";"),
        TABLE.replace(",", "\t"),
        TABLE.replace(",", " , "),
        TABLE.replace("h1,2", '"h1",2.0'),
        TABLE.replace("ring,host", "Ring,HOST"),
        TABLE.replace("\n", "\n,,,\n\n"),
        "Our hosts\n\n" + TABLE + "# east,h9\n",
        TABLE.replace("device", "device,rack").replace("cuda:1", "cuda:1,B4"),
    ],
)
def test_it_follows_the_table_however_that_was_saved(table):
    assert rings(table) == RINGS


@pytest.mark.parametrize(
    ("table", "splits", "words"),
    [
        (TABLE, ["12"], "ring east has 3 stages in the table, but --split describes 1"),
        (TABLE, ["12", "3x4", "2,5,5"], "two splits have the same number of stages"),
        (TABLE, ["0-7"], "cannot read '0-7'"),
        (TABLE, ["99999x99999"], "more than 65,536 layers"),
        (TABLE.replace("east,h2", ",h2"), ["12"], "line 4, ring: '' is not a valid name"),
        (TABLE.replace("h1,2", "h1,two"), ["12"], "line 2, stages: expected a whole number"),
        (TABLE.replace("device", "devcie"), ["12"], "did you mean 'device'"),
        (TABLE.replace("device", "host"), ["12"], "two columns are named 'host'"),
        (TABLE.replace("cuda:1", "a,b"), ["12"], "line 3: more cells"),
        ("east,h1\n", ["12"], "no header row"),
        ("ring,host\n", ["12"], "no rows"),
    ],
)
def test_it_guesses_nothing(table, splits, words):
    with pytest.raises(PlanError, match=words):
        rings(table, splits)
