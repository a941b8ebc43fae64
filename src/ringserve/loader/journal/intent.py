"""What the operator wants of one model, and each command as a pure function of that.

Weights can start only if a pointer here names them. A rollback overwrites `good`, so no later
failure can bring back what it rejected. The journal stores these structs: add fields only with
defaults.
"""

from collections.abc import Callable, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import asdict, replace

from ringserve.protocol.operator import Follows
from ringserve.protocol.plan.diff import on_todays_rings
from ringserve.protocol.plan.schema import Plan, Ring


class Target(Struct, frozen=True):
    """One set of weights, and where it is to run."""

    generation: int
    release: int
    """The generation as which an operator first loaded these weights. A rollback keeps it."""
    plan: Plan
    """With the hosts and standbys that are in force, after any moves."""
    written: Plan
    """As the operator wrote it, which is what a repeated `load` is compared with."""
    follows: Follows = ""

    @property
    def swaps(self) -> bool:
        return self.plan.reload.strategy == "swap"

    @property
    def ring_names(self) -> list[str]:
        return [ring.name for ring in self.plan.rings]


class Asked(Struct, frozen=True):
    """When the latest calls that took effect began, in Unix time by that term's leader."""

    term: int = 0
    choices: tuple[tuple[str, float], ...] = ()
    """By what they chose: see `rollout.order`."""

    @property
    def at(self) -> dict[str, float]:
        return dict(self.choices)


class Intent(Struct, frozen=True):
    want: Target | None = None
    good: Target | None = None
    """What to fall back to if `want` fails. While the two are equal, the loader keeps trying."""
    canary: Target | None = None
    share: float = 0
    """Of new conversations, for the canary."""
    previous: int = 0
    """The generation that a rollback loads by default."""
    layout: Target | None = None
    """The last target that served in full. A rollback uses its rings, and never its weights."""
    rollback: int = 0
    """The newest rollback. It becomes `floor` once it, or a later load, takes requests."""
    floor: int = 0
    """No older generation of this model takes a new request."""
    canary_before: Target | None = None
    """While an amendment changes the rings of a canary that serves: where its failure leads."""
    renewed_canary: int = 0
    """The new number of a canary that served before an upgrade. The loader keeps trying it."""
    fell_back: bool = False
    """`good` is the loader's own rollback. An operator's joins it, until another load settles."""
    queued: Target | None = None
    """A load that becomes `want` once that serves whole, or its checks have failed."""
    asked: Asked = Asked()

    @property
    def pending(self) -> bool:
        """Whether a load or an amendment is under way that can still fail."""
        return self.want is not None and self.want != self.good

    @property
    def newest(self) -> Target | None:
        return self.canary or self.want

    def targets(self) -> Iterator[Target]:
        return filter(None, (self.good, self.want, self.canary, self.queued))

    def wanted(self) -> Iterator[Target]:
        """The targets that should have stages running."""
        return filter(None, (self.want, self.canary))


def load(intent: Intent, target: Target) -> Intent:
    return replace(intent, want=target, canary=None, canary_before=None, queued=None)


def load_next(intent: Intent, target: Target) -> Intent:
    return replace(abort(intent), queued=target) if intent.want else load(intent, target)


def hold(intent: Intent, target: Target, share: float) -> Intent:
    return replace(intent, canary=target, canary_before=None, share=share)


def promote(intent: Intent) -> Intent:
    assert intent.canary
    return load(intent, intent.canary)


def abort(intent: Intent) -> Intent:
    return replace(intent, canary=None, canary_before=None)


def amend(intent: Intent, plan: Plan, written: Plan, *, serves: bool) -> Intent:
    """Change the newest target's plan. Only a change in its set of rings can fail and be undone.

    The rest of that amendment is then undone with it. `serves` says that a ring of the target does.
    """
    assert intent.newest
    amended = replace(intent.newest, plan=plan, written=written)
    if intent.canary:
        before = intent.canary_before or (intent.canary if serves else None)
        if before and set(before.ring_names) == set(amended.ring_names):
            before = None
        intent = _beside_canary(intent, amended)
        return replace(intent, canary=amended, canary_before=before and _on_hosts_of(before, plan))
    good, queued = intent.good, intent.queued
    if queued and queued.follows == "plan":  # A loader of 0.14.0 would start it as it stands.
        placed, asked = (replace(each, model=queued.plan.model) for each in (plan, written))
        intent = replace(intent, queued=replace(queued, plan=placed, written=asked))
    assert intent.newest
    if good and good.generation != amended.generation and amended.follows == "plan":
        # The operator did not choose these weights, and their failure must not undo the amendment.
        intent = _with_good(intent, _with_settings(good, intent.newest.plan, amended))
    if good is None or good.generation != amended.generation:
        return replace(intent, want=amended)
    if set(good.ring_names) == set(amended.ring_names):
        return _with_good(replace(intent, want=amended), amended)
    return _with_good(replace(intent, want=amended), _on_hosts_of(good, plan))


def _beside_canary(intent: Intent, amended: Target) -> Intent:
    """As a canary of weights alone becomes this, its changed settings reach the other side."""
    if not (canary := intent.canary) or canary.follows != "plan":
        return intent
    want, good = (t and _with_settings(t, canary.plan, amended) for t in (intent.want, intent.good))
    return replace(_with_good(intent, good) if good else intent, want=want)


def _with_settings(target: Target, before: Plan, amended: Target) -> Target:
    """The target, with the limits, reload settings and standbys that an amendment has changed."""
    after = amended.plan
    limits = dict(asdict(after.limits).items() - asdict(before.limits).items())
    reload = dict(asdict(after.reload).items() - asdict(before.reload).items())
    if after.reload.dead_rings >= len(target.plan.rings):
        reload.pop("dead_rings", None)
    had = {ring.name: ring.standby for ring in before.rings}
    standbys = {r.name: r.standby for r in after.rings if r.standby != had.get(r.name)}
    rings = after.rings + amended.written.rings  # Only the written plan has its moves yet.
    used = {host for ring in rings for host in ring.hosts + ring.standby}

    def with_standbys(ring: Ring) -> Ring:
        """Where `after` has made a standby of one of its hosts, it keeps those still in use."""
        new = standbys.get(ring.name, ring.standby)
        spare = [host for host in new if host not in ring.hosts]
        kept = [host for host in ring.standby if host in used and len(spare) < len(new)]
        return replace(ring, standby=tuple(dict.fromkeys((*spare, *kept))))

    def changed(plan: Plan) -> Plan:
        rings = tuple(with_standbys(r) if r.name in standbys else r for r in plan.rings)
        plan = replace(plan, limits=replace(plan.limits, **limits))
        return replace(plan, rings=rings, reload=replace(plan.reload, **reload))

    return replace(target, plan=changed(target.plan), written=changed(target.written))


def _on_hosts_of(way_back: Target, plan: Plan) -> Target:
    """A ring that both have runs on through an undoing, on the hosts that the amendment gave it."""
    return moved(way_back, {ring.name: ring.stage_hosts for ring in plan.rings}, {})


def fail_canary(intent: Intent) -> Intent:
    """Undo its amendment, or with none under way, end it."""
    if intent.canary_before:
        intent = _beside_canary(intent, intent.canary_before)
    return replace(intent, canary=intent.canary_before, canary_before=None)


def joins_the_loader(intent: Intent) -> bool:
    """Whether nothing but the loader's own rollback is wanted, so that an operator's repeats it."""
    numbers = {target.generation for target in intent.targets()}
    return intent.fell_back and intent.good is not None and len(numbers) == 1


def way_back(intent: Intent) -> int:
    """The generation that `rollback` loads by default, or 0."""
    good = intent.good
    if good and (
        joins_the_loader(intent) or any(each.release != good.release for each in intent.wanted())
    ):
        return good.generation
    return intent.previous


def restored(intent: Intent, earlier: Target, generation: int, *, old_hosts: bool) -> Target:
    """Earlier weights under a new number, on the rings that last settled."""
    target = replace(earlier, generation=generation)
    if old_hosts or intent.layout is None:
        return target
    plan = on_todays_rings(earlier.plan, intent.layout.plan)
    written = on_todays_rings(earlier.written, intent.layout.written)
    today = intent.layout.plan
    is_one_step = earlier.generation == intent.previous and today.settings == plan.settings
    if is_one_step and intent.layout.follows == "plan":
        # Weights alone are rejected, so any change of limits since was an operator's own.
        plan, written = (replace(each, limits=today.limits) for each in (plan, written))
    return _within_room(replace(target, plan=plan, written=written), intent.want)


def roll_back(intent: Intent, target: Target) -> Intent:
    number = target.generation
    intent = replace(load(intent, target), good=target, previous=number, rollback=number)
    return replace(intent, fell_back=False)


def unload(intent: Intent, generation: int) -> Intent:
    """Clear every pointer to the generation. If that empties `want`, follow with `fall_back`."""

    def kept(target: Target | None) -> Target | None:
        return None if target and target.generation == generation else target

    return replace(
        intent,
        want=kept(intent.want),
        good=kept(intent.good),
        canary=kept(intent.canary),
        canary_before=kept(intent.canary_before),
        queued=kept(intent.queued),
        previous=0 if intent.previous == generation else intent.previous,
        rollback=intent.floor if intent.rollback == generation else intent.rollback,
    )


def fall_back(intent: Intent, generation: int, *, disturbed: bool) -> Intent:
    """Give `want` up for `good`, under this number.

    If the failed load had `disturbed` service, this is a rollback by the loader, which an
    operator's `rollback` then joins. Otherwise the load leaves no trace.
    """
    if intent.good is None:
        return replace(intent, want=None)
    good = replace(intent.good, generation=generation)
    previous = generation if intent.previous == intent.good.generation else intent.previous
    if disturbed:
        good = _within_room(good, intent.want)
    if disturbed and not (intent.want and intent.want.release == good.release):
        intent = replace(intent, fell_back=True)
    return _with_good(replace(intent, want=good, previous=previous), good)


def settle(intent: Intent) -> Intent:
    """`want` now serves on all its rings, so it becomes `good`."""
    want, good = intent.want, intent.good
    assert want
    previous = intent.previous
    if good and good.release != want.release:
        previous = good.generation
    fell_back = intent.fell_back and good is not None and good.generation == want.generation
    return replace(intent, good=want, layout=want, previous=previous, fell_back=fell_back)


def renumber(intent: Intent, old: int, new: int) -> Intent:
    """The same intent, with generation `new` in the place of `old`."""
    moved = edit(intent, lambda t: replace(t, generation=new) if t.generation == old else t)
    return replace(moved, previous=new if intent.previous == old else intent.previous)


def edit(intent: Intent, change: Callable[[Target], Target]) -> Intent:
    """Make one change in every target, as a move does."""
    names = "want", "good", "canary", "canary_before", "layout", "queued"
    targets = {name: getattr(intent, name) for name in names}
    return replace(intent, **{name: change(each) for name, each in targets.items() if each})


def moved(
    target: Target,
    running: Mapping[str, tuple[str, ...]],
    left: Mapping[str, str],
    *,
    replaces: bool = False,
) -> Target:
    """The target after a move, in which hosts have `left` their stages to others.

    A ring that is `running` has the hosts that it runs on. Any other follows the move, so that a
    way back does not lead to a lost host. But only an operator who `replaces` a host can know that
    its stages fit beside those which the target has on the new one.
    """
    used = {host for r in target.plan.rings if r.name not in running for host in r.hosts}
    heirs = {old: new for old, new in left.items() if replaces or new not in used}

    def placed(ring: Ring) -> Ring:
        hosts = running.get(ring.name, ())
        if len(hosts) != len(ring.stages):
            hosts = tuple(heirs.get(host, host) for host in ring.stage_hosts)
        return ring.placed_on(hosts)

    return replace(target, plan=replace(target.plan, rings=tuple(map(placed, target.plan.rings))))


def after_replace(intent: Intent, left: Mapping[str, str]) -> Intent:
    """A queued load gets the new hosts too."""
    return _move_queued(intent, {}, left)


def after_move(intent: Intent, name: str, hosts: tuple[str, ...]) -> Intent:
    """One that keeps the hosts follows an amendment's move, in case `want` is unloaded."""
    is_following = intent.queued and intent.queued.follows
    return _move_queued(intent, {name: hosts}, {}) if is_following else intent


def _move_queued(
    intent: Intent, running: Mapping[str, tuple[str, ...]], left: Mapping[str, str]
) -> Intent:
    """It starts from its written plan, so that changes."""
    if not (queued := intent.queued):
        return intent
    placed, written = (
        moved(replace(queued, plan=plan), running, left, replaces=True).plan
        for plan in (queued.plan, queued.written)
    )
    return replace(intent, queued=replace(queued, plan=placed, written=written))


def _with_good(intent: Intent, good: Target) -> Intent:
    """Change `good`, and `layout` with it if the two were equal."""
    return replace(
        intent, good=good, layout=good if intent.layout == intent.good else intent.layout
    )


def _within_room(target: Target, latest: Target | None) -> Target:
    """Going back from a swap is a swap too, since the devices have room for one generation."""
    if latest is None or not latest.swaps:
        return target
    reload = replace(target.plan.reload, strategy="swap")
    return replace(target, plan=replace(target.plan, reload=reload))
