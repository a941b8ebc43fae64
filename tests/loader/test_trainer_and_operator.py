"""Every pair of a trainer's and an operator's commands, on the real core, with nodes that fetch.

- A load of weights alone changes no host or limit, and the weights that answer are the last asked.
- With every source deleted, the default rollback works, unless a warning has named a host.
- After `serving`, no gateway routes to older weights.
- Every saved load ends as serving, failed or superseded, and says which.
"""

import re
from itertools import count

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Limits
from tests.loader.disks import WithDisks
from tests.loader.scenes import PAIR, roll_back, serving
from tests.loader.world import PIN, plan

TRAINER = "ship", "ship next", "ship next, which crashes"
OPERATOR = "load", "load next", "replace", "amend", "rollback"
ENDINGS = "superseded by|replaced by|failed:|has gone back"


class Story:
    def __init__(self, strategy):
        self.world = world = WithDisks("h1 h2 h3 h4 h5")
        self.first = plan("a", PAIR, strategy=strategy, place_s=20)
        self.ids, self.waits, self.steps = count(1000), {}, []
        for model in "ab":
            world.load(replace(self.first, model=model))
        self.weights = "b"
        """The last that were asked for, and can start."""
        world.observers.append(self.watch)

    def watch(self):
        for link, number in list(self.waits.items()):
            if answer := self.world.answer(link, 0):
                del self.waits[link]
                older = [route for route in self.world.routes() if route[0] < number]
                assert isinstance(answer, op.Failure) or not older

    def give(self, command):
        world, number = self.world, next(self.ids)
        now = world.ask(op.GetLoad("today", last_asked=True)).load.plan
        if command in TRAINER:
            stale = replace(self.first, model=f"{command} {number}")
            request = op.Save(number, stale, PIN, follows="plan", next="next" in command)
            world["h1"].crashing_models.update([stale.model] * ("crashes" in command))
            world["h3"].crashing_models = world["h1"].crashing_models
        elif command.startswith("load"):
            moved = plan(self.weights, {"east": "h3 h4"}).rings
            moved = replace(self.first, model=self.weights, rings=moved, limits=Limits(sessions=64))
            request = op.Save(number, moved, PIN, next="next" in command)
        elif command == "amend":
            request = op.Amend(replace(now, limits=Limits(sessions=8)), PIN)
        else:
            request = op.Replace("h2", "h5") if command == "replace" else op.Rollback(number)
        self.steps.append((command, request, link := world.begin(request)))
        saved = world.answer(link, 0.5)
        if isinstance(saved, op.Saved) and command != "amend":
            self.waits[world.begin(op.Wait(saved.generation, until="serving"))] = saved.generation
        if isinstance(request, op.Save) and "crashes" not in command:
            self.weights = request.plan.model

    def hold_stages(self, is_held):
        for node in self.world.nodes.values():
            node.slow_starts = Unstarted(self.world, node) if is_held else set()

    def finish(self):
        world = self.world
        self.hold_stages(False)
        answers = [world.answer(link) for *_, link in self.steps]
        saved = {each.generation for each in answers if isinstance(each, op.Saved)}
        for number in sorted(saved):
            assert world.ask(op.Wait(number))
        world.run(1)
        assert all(answers) and not self.waits
        [(newest, _)] = world.routes()
        for number in saved:
            result = world.ask(op.Wait(number))
            if isinstance(result, op.Failure):
                assert number != newest and re.search(ENDINGS, result.message)
            else:
                assert result.superseded_by == (0 if number == newest else newest)
        self.check_weights_and_plan(answers)
        self.check_rollback(world.ask(op.Wait(newest)))

    def check_weights_and_plan(self, answers):
        world, names = self.world, [name for name, *_ in self.steps]
        [(weights, *hosts)] = serving(world)
        sessions = world.ask(op.GetLoad("today")).load.plan.limits.sessions
        # A rollback rejects a load, and a checkpoint that crashes may have displaced one.
        if not {"rollback", TRAINER[-1]} & set(names):
            assert weights == self.weights
        allowed = {("h1", "h2", 4096)}
        for at, (name, answer) in enumerate(zip(names, answers, strict=True)):
            if name in TRAINER or name == "rollback" or isinstance(answer, op.Failure):
                continue
            if name == "replace":
                after = {(one, "h5" if two == "h2" else two, n) for one, two, n in allowed}
            else:
                after = {(*e[:2], 8) if name == "amend" else ("h3", "h4", 64) for e in allowed}
            may_be_undone = "rollback" in names[at:] and name != "replace"
            may_be_undone |= name == "load next" and names[-1] == TRAINER[-1]
            allowed = after | allowed if may_be_undone else after
        if "rollback" in names:  # It takes back the limits of a plan that it rejects.
            allowed |= {(one, two, 4096) for one, two, _ in allowed}
        assert (*hosts, sessions) in allowed

    def check_rollback(self, result):
        world = self.world
        assert all("have moved" in note for note in result.notes)
        world.deleted.update(row.model for row in world.status().loads)
        [(_, *hosts)] = serving(world)
        world.set_up(False, *(f"h{n}" for n in range(1, 6) if f"h{n}" not in hosts))
        assert not world.lacking(roll_back(world).generation)


class Unstarted(set):
    """As a node's `slow_starts`: every model but those that it ran when this was made."""

    def __init__(self, world, node):
        self.running = set(node.running().values())

    def __ror__(self, others):
        return self

    def __contains__(self, model):
        return model not in self.running


@pytest.mark.parametrize("first", TRAINER + OPERATOR)
@pytest.mark.parametrize("timing", ["in turn", "at once", "behind a checkpoint, with a restart"])
@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_no_pair_of_a_trainer_s_and_an_operator_s_commands_breaks_a_promise(
    strategy, timing, first
):
    for second in TRAINER + OPERATOR:
        story = Story(strategy)
        story.hold_stages(timing != "in turn")
        if "behind" in timing:
            story.give("ship")
        story.give(first)
        if timing == "in turn":
            story.world.run(3)
        story.give(second)
        if "restart" in timing:
            story.world.restart()
        try:
            story.finish()
        except AssertionError as error:
            raise AssertionError(f"with {second} second: {error}") from error
