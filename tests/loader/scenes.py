"""Steps and observations that the tests of the loader's core share."""

from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Limits
from tests.loader.world import PIN, World, plan, why

EAST = {"east": "h1"}
PAIR = {"east": "h1 h2"}
TWO = {"east": "h1", "west": "h2"}
SIX = {f"r{n}": f"h{2 * n + 1} h{2 * n + 2}" for n in range(6)}
FOUR_STAGES = {"east": "h1 h2 h2 h3"}
BOTH = {(1, "east"), (1, "west")}
"""The routes of a first load of the default plan."""
STALL_S = Limits().stall_s


class Answering(World):
    """Its heads complete rows, until they are `stuck`."""

    stuck = False
    rows = 0

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        self.rows += not self.stuck
        return stages, tuple(replace(report, rows_done=self.rows) for report in reports)


def loaded(models, rings=EAST, **reload):
    """Each letter is a set of weights, and they are loaded in turn."""
    world = World()
    for model in models:
        assert isinstance(world.load(plan(model, rings, **reload)), op.Settled)
    return world


def with_standbys(standby="h7 h8", rings=FOUR_STAGES, gateways="g1"):
    world = World("h1 h2 h3 h7 h8", gateways)
    assert world.load(plan("a", rings, standby)) == op.Settled(1)
    return world


def six_rings():
    world = World(" ".join(SIX.values()))
    assert world.load(plan("a", SIX)) == op.Settled(1)
    return world


def begin(world, new, **options):
    """Save a load, and let it get as far as it can."""
    saved = world.save(new, **options)
    world.run(2)
    return saved


def amend(world, rings, model="a"):
    """By a swap, and with time for it to fail."""
    reload = {"strategy": "swap", "place_s": 5, "rings_at_a_time": 2}
    world.ask(op.Amend(plan(model, rings, **reload), PIN))
    world.run(10)


def roll_back(world, generation=0, **options):
    saved = world.roll_back(generation, **options)
    world.run(2)
    return saved


def fail_a_swap(world, model="z", rings=EAST, host="h1"):
    """It fails only once it has stopped what ran on the host."""
    world[host].crashing_models.add(model)
    failure = world.load(plan(model, rings, strategy="swap"))
    assert "no memory" in why(failure)
    world.run(3)
    return failure


def lose(world, host, seconds=9):
    world[host].up = False
    world.run(seconds)


def pause(world, host, seconds=5):
    lose(world, host, seconds)
    world[host].up = True
    world.run(1)


def always(world, holds):
    """From now on, at every step."""

    def check():
        assert holds()

    world.observers.append(check)


def never_starts(world, model):
    """From now on, no agent is told of a further ring with these weights."""

    def rings():
        agents = (node for node in world.nodes.values() if node.role == "agent")
        running = (each for node in agents for each in node.running().items())
        return {ring_id.unplaced for ring_id, weights in running if weights == model}

    before = rings()
    always(world, lambda: rings() <= before)


def previous(world, model=""):
    """The weights that a plain rollback would load."""
    fetched = world.ask(op.GetLoad("previous", model=model))
    return fetched.load and fetched.load.plan.model


def serving(world):
    """The model and the hosts of each ring to which a gateway sends new requests."""
    return {
        (assigned.load.plan.model, *ring.hosts)
        for assigned, ring, at, _ in world["g1"].rings()
        if (at.generation, at.ring) in world.routes()
        and not assigned.rolled_back
        and ring.name not in assigned.resting
    }


def resting(world):
    return {(a.load.generation, ring) for a in world["g1"].known.loads for ring in a.resting}


def rings_of(gateway):
    return tuple(ring_id for _, _, ring_id, _ in gateway.rings())


def in_force(world, generation=1, ring="east"):
    """The placement and hosts that the gateway routes to. Every live agent must agree."""
    [(ring_id, hosts)] = [
        (ring_id, each.stage_hosts)
        for _, each, ring_id, _ in world["g1"].rings()
        if (ring_id.generation, ring_id.ring) == (generation, ring)
    ]
    for node in world.nodes.values():
        if node.role == "agent" and node.up and not node.cut_from_loader:
            assert (ring_id in node.running()) == (node.name in hosts)
    return ring_id.placement, " ".join(hosts)


def moves(world):
    return [e.detail for e in world.ask(op.GetHistory()).events if e.action.startswith("move")]


def pass_hours(world, hours):
    """Every clock jumps ten minutes at a time, and the loader then hears its nodes again."""
    for _ in range(round(hours * 6)):
        world.now += 600
        world.run(2.4)


def cut_off(world, names, *, is_cut=True):
    for name in names.split():
        world[name].cut_from_loader = is_cut
