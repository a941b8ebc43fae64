"""A load comes to use a host that its plan does not name."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import loaded
from tests.loader.world import PIN, plan


@pytest.mark.xfail(strict=True, reason="a load's notes miss a move made before its rings exist")
def test_a_load_names_the_host_that_an_unfinished_replace_gave_it():
    world = loaded("a", {"east": "h1 h2"})
    world["h3"].slow_starts.add("a")
    world.begin(op.Replace("h2", "h3"))
    world.run(1)
    written = plan("b", {"east": "h1 h2"})
    saving = world.begin(op.Save(77, written, PIN))
    world.begin(op.Unload(1))
    saved = world.answer(saving)
    settled = world.ask(op.Wait(2, plan=written))
    notes = " ".join(saved.notes + settled.notes)
    assert (2, "east", "h3") not in world.placed() or "h3" in notes
