"""The loader's `Standing` in a gateway's assignment, and its way back into a recovered journal."""

import zlib

from msgspec import msgpack
from msgspec.structs import replace

from ringserve.loader import intent as intents
from ringserve.loader import records
from ringserve.loader.fleet import Fleet
from ringserve.loader.intent import Intent
from ringserve.loader.journal import Journal
from ringserve.loader.live import Standing
from ringserve.loader.state import State
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Tombstones


def packed(standing: Standing) -> bytes:
    """Level 0 keeps the bytes as they are, so that a small change makes a small patch."""
    return zlib.compress(msgpack.encode(standing), 0)


def standing_of(known: Assignment) -> Standing:
    return msgpack.decode(zlib.decompress(known.standing), type=Standing)


def unloaded(state: State) -> set[int]:
    """The generations that the history shows an operator to have unloaded."""
    return {event.generation or 0 for event in state.events if event.action == "unload"}


def merge_tombstones(journal: Journal, tombstones: Tombstones) -> None:
    """Take a node's. They do not say why a live load was retired, so it counts as unloaded."""
    state = journal.state
    for live in list(state.live.values()):
        if tombstones.covers_generation(live.generation):
            journal.intend(live.lineage, intents.unload(state.intent(live), live.generation))
    journal.retire(tombstones)


def adopt(journal: Journal, known: Assignment) -> None:
    """The journal already has the assignment's tombstones, and has retired all other loads."""
    state = journal.state
    standing = standing_of(known)
    wishes = dict(standing.intents)
    for generation in unloaded(state):
        wishes = {key: intents.unload(intent, generation) for key, intent in wishes.items()}
    for live in standing.live:
        held = state.live.get(live.generation)
        if held and held.load.load_id != live.load.load_id:
            journal.retire_generations(live.generation, live.generation)
        # The gateway did not hear why it was retired, and that may have been an unload.
        if state.tombstones.covers_generation(live.generation) and live.lineage in wishes:
            wishes[live.lineage] = intents.unload(wishes[live.lineage], live.generation)
    journal.write(records.Adopted(replace(standing, intents=wishes)))


def note_strangers(journal: Journal, fleet: Fleet) -> None:
    """A node that joined the halt with no memory may not be the machine that the rings knew."""
    state = journal.state
    memories = [node.known for node in fleet.gateways.values() if node.known]
    for (role, name), remembers in fleet.heard.items():
        rosters = (known.agents if role == "agent" else known.gateways for known in memories)
        address = state.roster(role).get(name)
        if address and not remembers and any(name in roster for roster in rosters):
            source = state.sources.get((role, name), "")
            places = {standing_of(known).gateway_places.get(name) for known in memories}
            if role == "agent" or places != {(address, source)}:
                journal.write(records.NodeJoined(role, name, address, True, source))


def drop_doubts(journal: Journal, *, start_empty: bool) -> None:
    """Clear the default of `rollback`, since lost commits may have rejected those weights."""
    for lineage, intent in list(journal.state.intents.items()):
        cleared = replace(intent, previous=0, fell_back=False)
        kept = Intent(floor=intent.floor) if start_empty else cleared
        if kept.good and not kept.want and kept.good.generation not in journal.state.live:
            kept = intents.unload(kept, kept.good.generation)
        journal.intend(lineage, kept)
