"""What a gateway takes on and passes on stays within its bounds, and is shared fairly."""

from tests.gateway.rig import LIMITS, SERVING, Rig, load
from tests.known.marks import given, known


@known("held requests go to a ring however long its queue is, and are never refused there")
def test_the_first_ring_that_is_back_gets_no_more_than_its_bound_of_the_held_prompts():
    names, rows_per_s = [f"r{number}" for number in range(12)], 500
    speed = {"rows_per_s": rows_per_s, "spare_rows_per_s": rows_per_s}
    rig = Rig(load(1, **dict.fromkeys(names, SERVING)))
    for healthy in True, False:
        for name in names:
            rig.report(1, name, healthy, recovering=not healthy, **speed)
    clients = [rig.ask(f"{number}" + " the" * 500) for number in range(100)]
    given(not rig.opens and not any(each.error for each in clients))
    for name in names:
        rig.report(1, name, **speed)
    given(rig.opens)
    rows = sum(each.longest for each in rig.opens if each.ring.ring == names[0])
    assert rows / rows_per_s <= 3 * LIMITS.queue_s
