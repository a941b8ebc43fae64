"""How 0.7.0 worked out from the history what was in service, and what came before it."""

from ringserve.migrate.journal.fold import LiveLoad, State
from ringserve.migrate.journal.records import RingState


def standing(state: State, before: int = 0) -> LiveLoad | None:
    """The newest load that has had all new requests."""
    loads = (each for each in state.kept() if not before or each.generation < before)
    return next((each for each in loads if each.took_over), None)


def previous(state: State) -> int:
    """The generation that a rollback loaded by default, or 0 if it asked for a number."""
    newest = next(reversed(state.live.values()), None)
    if newest and newest.load.rolls_back and not state.stopped(newest):
        return newest.load.rolls_back
    current = standing(state)
    if current is None or state.doubted or _may_be_replaced(state, current, None):
        return 0
    last = state.kept()[0]
    repeats = last is current or last.load.rolls_back == current.generation
    if last.load.rolls_back and last.failed and not last.unloaded and repeats:
        return _target(state, last)
    if _is_being_replaced(state, current):
        rollback = state.load(current.rejected_by)
        if rollback and not current.spared:
            return _target(state, rollback)
        return 0 if current.unloaded else _unless_rejected(state, current)
    if current.load.rolls_back:
        ended = current.unloaded or not (current.failed or current.within(RingState.SERVING))
        return 0 if ended else current.load.rolls_back
    return before(state, current)


def before(state: State, current: LiveLoad) -> int:
    """The load that this one replaced, or 0 if that may have been rolled back or unloaded."""
    earlier = standing(state, before=current.generation)
    if earlier is None or _may_be_replaced(state, earlier, current):
        return 0
    was_missed = any(first <= current.generation <= last for first, last in state.missed)
    if was_missed and current.load.follows < earlier.generation:
        return 0
    return _unless_rejected(state, earlier)


def _may_be_replaced(state: State, load: LiveLoad, later: LiveLoad | None) -> bool:
    """Whether a load may have taken over between the two without the journal's knowing."""
    until = later.generation if later else state.next_generation
    if load.generation < state.rollback < until:
        return True
    if (later and later.load.follows == load.generation) or load.within(RingState.SERVING):
        return False
    since = max(load.generation, load.outlasted)
    known = [*state.live, *state.past]
    spans = (range(max(first, since + 1), min(last + 1, until)) for first, last in state.missed)
    lacks = any(len(span) > sum(number in span for number in known) for span in spans)
    return lacks or any(e.ended_unseen for e in state.kept() if since < e.generation < until)


def _is_being_replaced(state: State, current: LiveLoad) -> bool:
    later = [each for each in state.kept() if each.generation > current.generation]
    live = [each for each in later if each.generation in state.live]
    if any(each.within(RingState.SERVING) or not state.stopped(each) for each in live):
        return True
    unknown = (name for name in current.ring_names if name not in current.rings)
    displaced = (
        not current.within(RingState.SERVING)
        or any(ring.served and ring.state >= RingState.DRAINING for ring in current.planned())
        or any((current.generation, name) in state.tombstones.rings for name in unknown)
    )
    displaced &= current.unload_missed or not current.dropped
    return displaced and any(not each.held for each in later)


def _target(state: State, rollback: LiveLoad) -> int:
    target = state.load(rollback.load.rolls_back)
    return 0 if target and target.unloaded else rollback.load.rolls_back


def _unless_rejected(state: State, load: LiveLoad) -> int:
    followed = any(each.load.follows == load.generation for each in state.kept())
    gone = load.rejected_by or load.dropped or (load.retired_serving and not followed)
    return 0 if gone else load.generation
