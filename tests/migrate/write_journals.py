"""Has 0.7.0's loader write journals that end at awkward moments, for `test_journals.py`.

Run it in a checkout of 10161ba, whose `tests/loader/world.py` it drives:

    PYTHONPATH=src:. python PATH/TO/write_journals.py PATH/TO/written/journals.msgpack.xz
"""

import lzma
import sys
from pathlib import Path

import msgspec
from msgspec.structs import replace
from ringserve.loader.records import LoadStopped

from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from tests.loader import world as worlds
from tests.loader.world import World, plan

PIN = replace(worlds.PIN, backend="stand-in")
"""Unlike a real model's, an upgrade leaves it as it is."""
EAST = {"east": "h1 h2"}


def loaded(models, **options):
    world = World("h1 h2 h3 h4 h5")
    for model in models:
        world.load(plan(model, **options))
    return world


def until(world, record, nth=1):
    """Stop at the commit that brings the next such record."""
    start = len(world.disk)
    while sum(record.encode() in entry for entry in world.disk[start:]) < nth:
        world.step()
    return world


def load_under_way():
    world = loaded("ab")
    world["h1"].slow_starts.add("c")
    world.save(plan("c"))
    world.run(2)
    return world


def load_that_has_taken_over():
    world = loaded("ab")
    world["g1"].busy = True
    world.save(plan("c"))
    world.run(5)
    return world


def swap_half_done():
    world = loaded("ab")
    world["h3"].slow_starts.add("c")
    world.save(plan("c", strategy="swap"))
    world.run(10)
    return world


def swap_that_failed_half_way():
    world = loaded("ab", rings={**EAST, "west": "h3 h4", "north": "h5"})
    world["h3"].crashing_models.add("c")
    world.load(plan("c", {**EAST, "west": "h3 h4", "north": "h5"}, strategy="swap"))
    return world


def swap_that_left_nothing():
    world = loaded("ab", rings=EAST)
    world["h1"].crashing_models.add("c")
    world.begin(op.Save(99, plan("c", EAST, strategy="swap"), PIN))
    return until(world, "LoadStopped")


def rollback_under_way():
    world = loaded("ab")
    world["h1"].slow_starts.add("a")
    world.save(plan("a"), rolls_back=1)
    world.run(2)
    return world


def rollback_that_failed():
    world = loaded("ab")
    world["h1"].crashing_models.add("a")
    world.load(plan("a"), rolls_back=1)
    return world


def load_over_a_rollback_under_way():
    world = rollback_under_way()
    world["h1"].slow_starts.add("c")
    world.save(plan("c"))
    world.run(2)
    return world


def unloaded():
    world = loaded("ab")
    world.ask(op.Unload(2))
    return world


def load_after_an_unload():
    world = unloaded()
    world["h1"].slow_starts.add("c")
    world.save(plan("c"))
    return world


def rollback_unloaded_part_way():
    """As 0.6.0 did it, which left the older rings serving until their turn came."""
    world = loaded("ab", strategy="swap")
    world["h1"].slow_starts.add("a")
    world.save(plan("a", strategy="swap"), rolls_back=1)
    world.run(3)
    journal = world.core._journal
    journal.move([world.core.state.live[3].rings["east"]], RingState.SERVING)
    journal.write(LoadStopped(3, "unloaded"))
    journal.retire_generations(3, 3)
    world.run(3)
    return world


def superseded_after_it_took_over():
    """As 0.6.0 did it, if the next load came while the one before still drained."""
    world = loaded("a", rings=EAST)
    world["g1"].busy = True
    world.save(plan("b", EAST))
    world.run(3)
    world.core._journal.write(LoadStopped(2, "superseded by generation 3"))
    world["h3"].bad_models.add("c")
    world.load(plan("c", {"east": "h3"}))
    return world


def canary():
    world = loaded("ab")
    world.load(plan("c"), share=0.25)
    return world


def amendment_under_way():
    world = loaded("ab", rings=EAST)
    world["h3"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"west": "h3 h4"}), PIN))
    world.run(2)
    return world


def ring_removed():
    world = loaded("ab")
    world.ask(op.Amend(plan("b", EAST), PIN))
    world.run(5)
    return world


def move_begun():
    world = loaded("ab")
    world.begin(op.Replace("h2", "h5"))
    return until(world, "MoveBegan")


def move_handed_over():
    world = loaded("ab")
    world.begin(op.Replace("h2", "h5"))
    return until(world, "HandedOver")


def host_given_up():
    world = loaded("ab", standby="h5")
    world["h2"].up = False
    world.run(10)
    return world


def host_drained():
    world = loaded("ab")
    world.ask(op.Drain(("h3",)))
    return world


def second_model():
    world = loaded("a")
    world.load(replace(plan("b"), name="other"))
    return world


def second_model_under_way():
    world = loaded("a")
    world["h1"].slow_starts.add("b")
    world.save(replace(plan("b"), name="other"))
    world.run(2)
    return world


def lost_and_in_doubt():
    world = loaded("ab")
    world["g1"].up = False
    world.lose_journal()
    world.run(2)
    return world


def lost_and_caught_up():
    world = loaded("ab")
    world.lose_journal()
    world.run(5)
    world.core.keys_given_back("g1")
    world.run(1)
    return world


CASES = (
    load_under_way, load_that_has_taken_over, swap_half_done, swap_that_failed_half_way,
    swap_that_left_nothing, rollback_under_way, rollback_that_failed,
    load_over_a_rollback_under_way, unloaded, load_after_an_unload, canary, amendment_under_way,
    ring_removed, move_begun, move_handed_over, host_given_up, host_drained, second_model,
    second_model_under_way, lost_and_in_doubt, lost_and_caught_up, rollback_unloaded_part_way,
    superseded_after_it_took_over,
)  # fmt: skip

if __name__ == "__main__":
    worlds.PIN = PIN
    journals = {case.__name__: case().disk for case in CASES}
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(journals)))
