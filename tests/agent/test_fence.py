from itertools import product

from hypothesis import given
from hypothesis import strategies as st

from ringserve.protocol.fence import Move, RingId, Tombstones, admits

generations = st.integers(1, 12)
tombstones = st.builds(
    Tombstones,
    st.lists(st.tuples(generations, generations).map(sorted).map(tuple), max_size=3).map(tuple),
    st.frozensets(st.tuples(generations, st.sampled_from("ab")), max_size=4),
    st.frozensets(
        st.builds(Move, generations, st.sampled_from("ab"), st.integers(1, 3), st.just(("h1",))),
        max_size=4,
    ),
)


@given(tombstones, tombstones)
def test_merging_tombstones_forgets_none_and_invents_none(one, other):
    merged = one.merge(other)
    assert merged == other.merge(one) == merged.merge(one)
    for generation, name, placement in product(range(14), "ab", range(4)):
        ring = RingId(generation, 1, name, placement)
        assert merged.covers(ring) == (one.covers(ring) or other.covers(ring))


def test_only_the_same_generation_load_ring_and_placement_is_admitted():
    held = RingId(7, 5, "east")
    assert admits(held, RingId(7, 5, "east"))
    for other in (6, 5, "east"), (8, 5, "east"), (7, 6, "east"), (7, 5, "west"), (7, 5, "east", 1):
        assert not admits(held, RingId(*other))
