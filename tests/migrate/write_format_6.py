"""Run in a checkout of c4cf386d, with the file to write: journals that 0.10.0 has recovered.

Each comes with the state that 0.10.0 read from it.
"""

import lzma
import sys
from pathlib import Path

import msgspec
from ringserve.loader.checksums import encode_entry

from ringserve.loader.journal.records import Entry
from ringserve.protocol import operator as op
from tests.loader.world import World, plan


def recovered(lose):
    world = World("h1 h2 h3 h4 h5", "g1 g2")
    world.load(plan("a"))
    world.core.counted("keys", 3)
    copy, disk = world.backup(), (world["g1"].known, world["g1"].mark)
    world.load(plan("b", standby="h5"))
    world.ask(op.Drain(rings=("west",)))
    world["g2"].up = False
    lose(world, copy, disk)
    assert world.recover() == op.Done()
    world["g2"].known, world["g2"].mark, world["g2"].up = None, None, True
    world.restart()
    world.ask(op.Replace("h2", "h5"))
    world.load(plan("c", {"east": "h1 h5"}), share=0.25)
    entries = [encode_entry(msgspec.msgpack.decode(each, type=Entry)) for each in world.disk]
    return world.term, entries, msgspec.msgpack.encode(world.replayed())


def with_the_gateway(world, copy, disk):
    world["g1"].known, world["g1"].mark = disk
    world.restore(copy)


CASES = {
    "lost": lambda world, copy, disk: world.lose_journal(),
    "backup": lambda world, copy, disk: world.restore(copy),
    "only_hosts_knew": with_the_gateway,
}

if __name__ == "__main__":
    journals = {name: recovered(lose) for name, lose in CASES.items()}
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(journals)))
