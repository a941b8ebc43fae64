"""No history loses or renumbers a confirmed record, and the search sees each weaker rule fail."""

import pytest

from ringserve.log import disk
from ringserve.log.holders import Holders
from ringserve.log.lead import Lead
from ringserve.log.records import Outline
from ringserve.log.start import Start
from tests.log.search import first_break
from tests.weakening import weaken

WEAKER = {
    "the longest log wins": (Start, "step", "_outline(peer).rank", "_outline(peer).last"),
    "no holder promises the term": (Start, "step", "is_bound and LOADER", "LOADER"),
    "a node with no copy is heard": (Start, "_unheard", " if peer.extent.is_whole", ""),
    "a former holder's word is ignored": (Start, "_awaited", "unheard | witnesses", "unheard"),
    "a node's copy of a log with no holder will do": (Start, "_awaited", " or unheard\n", "\n"),
    "a small cluster hears most": (Holders, "unheard", "LOADER not in self.groups[-1]", "True"),
    "a start hears only the new holders": (
        Holders,
        "unheard",
        "in self.groups:",
        "in self.groups[-1:]:",
    ),
    "the new holders alone confirm": (Holders, "reached", "in self.groups", "in self.groups[-1:]"),
    "a later term does not depose": (Lead, "_hear", "extent.promised > self.term", "False"),
    "a holder is named before it is filled": (Lead, "review", " and is_ready", ""),
    "a former holder deletes early": (Lead, "review", "elif self._is_settled and", "elif"),
    "a tail of another term is kept": (Outline, "shared_with", " if ours == theirs", ""),
    "a disk takes any write": (disk, "answer", " and request.expected == extent", ""),
}

RARE = 399, 535, 884, 3388
"""Seeds that show the rarest of those. A change to the cores may only make the search longer."""


@pytest.mark.parametrize("first", range(0, 400, 100))
def test_no_history_breaks_a_rule(first):
    assert first_break(range(first, first + 100)) is None


def test_the_seeds_that_catch_weaker_rules_break_no_real_one():
    assert first_break(RARE) is None


@pytest.mark.parametrize("rule", WEAKER)
def test_a_weaker_rule_is_caught(monkeypatch, rule):
    weaken(monkeypatch, *WEAKER[rule])
    assert first_break([*RARE, *range(10_000)])
