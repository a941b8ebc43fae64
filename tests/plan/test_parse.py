"""Plans as people write them are read right, and wrong ones are refused by name."""

import itertools

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.backends.stand_in import write_model
from ringserve.protocol.plan.expand import ring_toml
from ringserve.protocol.plan.file import MAX_FILE_CHARACTERS
from ringserve.protocol.plan.parse import check_depth, parse_plan, parse_toml
from ringserve.protocol.plan.schema import Limits, Plan, Reload, Ring, Stage
from ringserve.protocol.plan.values import NAME, PlanError
from ringserve.rows import MAX_SESSIONS
from ringserve.weights.pinning import read_plan

CLEAN = """\
name = "m"
model = "models/v1"

[stand_in]
batch_ms = 1

[reload]
strategy = "swap"
drain_s = 5

[limits]
sessions = 64

[[rings]]
name = "east"
stages = [
  { host = "h1", layers = "0-3" },
  { host = "h2", layers = "4-4" },
  { host = "h1", layers = "5-11" },
]
"""
EAST = Ring("east", (Stage("h1", 0, 3), Stage("h2", 4, 4), Stage("h1", 5, 11)))
thorough = settings(max_examples=400, deadline=None)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("plans").resolve()
    write_model(folder / "models" / "v1", 12, 1)
    return folder


def read(folder, text):
    (folder / "plan.toml").write_bytes(text if isinstance(text, bytes) else text.encode())
    return read_plan(folder / "plan.toml")[0]


def edited(old, new):
    assert old in CLEAN
    return CLEAN.replace(old, new)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("", ""),
        ('name = "m"', '\ufeffname = "m"'),
        ("\n", "\r\n"),
        ('"0-3"', '" 0 - 3 "'),
        ('"0-3"', '"0\u20133"'),
        ('"0-3"', '"0\u00a0-\u00a03"'),
        ('"0-3"', '"00-03"'),
        ('"4-4"', '"4"'),
        ('"4-4"', "4"),
        ('"h2"', '"h2 "'),
        ('"swap"', '"Swap"'),
        ("64", "64.0"),
        ("64", '"64"'),
        ("drain_s = 5", "drain_s = 5.0"),
        ('"models/v1"', '"./models/../models/v1/"'),
        ('name = "m"', 'version = 1\nname = "m"'),
    ],
)
def test_a_plan_as_people_type_it_equals_the_clean_one(folder, old, new):
    assert read(folder, edited(old, new)) == Plan(
        "m",
        str(folder / "models" / "v1"),
        (EAST,),
        Reload(strategy="swap", drain_s=5),
        Limits(sessions=64),
        {"batch_ms": 1},
    )


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        ('"5-11"', '"7-11"', "ring east, stage 2 (layers 7-11): a gap; layers 5-6 are missing"),
        ('"0-3"', '"1-3"', "ring east, stage 0 (layers 1-3): a gap; layer 0 is missing"),
        ('"0-3"', '"0-4"', "ring east, stage 1 (layers 4-4): an overlap; layer 4 is already"),
        ('"5-11"', '"11-5"', "ring east, stage 2: the range 11-5 is empty"),
        ('"5-11"', '""', "ring east, stage 2: cannot read '' as layers"),
        ('"5-11"', '"5..12"', "ring east, stage 2: cannot read '5..12'"),
        ('"5-11"', "[5, 11]", "ring east, stage 2: cannot read a list"),
        ('"4-4"', "true", "ring east, stage 1: cannot read True"),
        ('"5-11"', '"5-99999999"', "over the limit"),
        ('"5-11"', '"5-9"', "stage 2: the model has 12 layers (0-11), so layers 10-11 are missing"),
        ('"5-11"', '"5-12"', "stage 2: it ends at layer 12, but the model has 12 layers"),
        ('"5-11"', "5-11", "(at line 19, column 28)"),
        ('layers = "4', 'layer = "4', "stage 1: unknown key 'layer'; did you mean 'layers'?"),
        ('host = "h2", ', "", "ring east, stage 1: 'host' is missing"),
        ("stages =", "stage =", "ring east: unknown key 'stage'; did you mean 'stages'?"),
        ("drain_s", "drain", "reload: unknown key 'drain'; did you mean 'drain_s'?"),
        ("[reload]", "[relaod]", "unknown table 'relaod'; did you mean 'reload'?"),
        ("[stand_in]", "[stand-in]", "unknown table 'stand-in'; did you mean 'stand_in'?"),
        ("batch_ms", "batchms", "batchms"),
        ("batch_ms = 1", "batch_ms = -1", "batch_ms"),
        ("[[rings]]", "[[ring]]", "unknown key 'ring'; did you mean 'rings'?"),
        ("[[rings]]", "[rings]", "double brackets"),
        ('name = "east"', "", "[[rings]] number 1: 'name' is missing"),
        ('"swap"', '"swop"', "did you mean 'swap'?"),
        ('"east"', '"../east"', "'../east' is not a valid name"),
        ('"h2"', '"h 2"', "ring east, stage 1, host: 'h 2' is not a valid name"),
        ('"m"', '"m\\u001b[2J"', "printable"),
        ("64", str(MAX_SESSIONS + 1), "limits.sessions: expected a whole number from 1 to"),
        ("64", "1.5", "limits.sessions: expected a whole number"),
        ("64", "true", "limits.sessions: expected a whole number"),
        ("drain_s = 5", "drain_s = nan", "reload.drain_s: expected a number"),
        ("drain_s = 5", "drain_s = inf", "reload.drain_s: expected a number"),
        ("drain_s = 5", 'drain_s = "3m"', "reload.drain_s: expected a number"),
        ("drain_s = 5", "dead_rings = 1", "no ring serving"),
        ('name = "m"', 'version = 2\nname = "m"', "version 1, not 2"),
        ("models/v1", "models/v2", "models/v2"),
    ],
)
def test_a_wrong_plan_is_refused_by_name(folder, old, new, words):
    with pytest.raises(PlanError) as refusal:
        read(folder, edited(old, new))
    assert str(refusal.value).startswith(f"{folder / 'plan.toml'}: ")
    assert words in str(refusal.value)


@pytest.mark.parametrize(
    ("content", "words"),
    [
        (CLEAN + ring_toml(EAST), "ring east: two rings have this name"),
        (CLEAN + ring_toml(Ring("west", EAST.stages[::-1])), "west, stage 0 (layers 5-11): out of"),
        (CLEAN + ring_toml(Ring("west", ())), "ring west, stages: the list is empty"),
        (CLEAN.encode("utf-16"), "save the file as UTF-8"),
        ("", "'name' is missing"),
        ("a = " + "[" * 100_000, "not valid TOML"),
        ("a = " + "9" * 100_000, "not valid TOML"),
        ("#" * (MAX_FILE_CHARACTERS + 1), "over the limit"),
    ],
    ids=range(8),
)
def test_a_wrong_file_is_refused_by_name(folder, content, words):
    with pytest.raises(PlanError) as refusal:
        read(folder, content)
    assert words in str(refusal.value)


def test_every_default_is_allowed_when_written_out():
    document = parse_toml(CLEAN) | msgspec.to_builtins({"reload": Reload(), "limits": Limits()})
    # TOML has no way to write their default, which is none.
    del document["reload"]["drain_s"], document["limits"]["host_cache_rows"]
    plan = parse_plan(document)
    assert (plan.reload, plan.limits) == (Reload(), Limits())


@thorough
@given(st.lists(st.tuples(st.integers(0, 5), st.integers(0, 5)), min_size=1, max_size=4))
def test_a_ring_is_accepted_exactly_if_it_runs_each_layer_once_in_order(spans):
    ring = Ring("r", tuple(Stage("h", first, last) for first, last in spans))
    runs = [layer for stage in ring.stages for layer in stage.layers]
    right = runs == list(range(4)) and all(stage.layers for stage in ring.stages)
    try:
        check_depth(parse_plan(parse_toml('name = "m"\nmodel = "m"\n' + ring_toml(ring))), 4)
    except PlanError as error:
        assert not right
        assert str(error).startswith("ring r, stage ")
    else:
        assert right


names = st.from_regex(NAME, fullmatch=True)
devices = st.text(max_size=20).filter(lambda text: text.isprintable() and text == text.strip())


@settings(deadline=None)
@given(names, st.lists(st.tuples(names, st.integers(1, 99), devices), min_size=1, max_size=8))
def test_any_split_on_any_hosts_is_read_back(name, places):
    ends = itertools.accumulate(size for _, size, _ in places)
    stages = (
        Stage(host, end - size, end - 1, device)
        for (host, size, device), end in zip(places, ends, strict=True)
    )
    ring = Ring(name, tuple(stages))
    assert parse_plan(parse_toml('name = "m"\nmodel = "m"\n' + ring_toml(ring))).rings == (ring,)


def assert_read_or_refused(attempt):
    """The outcome is a plan that the wire can carry, or a short refusal that is safe to print."""
    try:
        plan = attempt()
    except PlanError as error:
        assert str(error).isprintable()
        assert len(str(error)) < 600
    else:
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(plan), type=Plan) == plan


scalars = st.one_of(st.booleans(), st.integers(), st.floats(), st.text(), st.dates(), st.times())
values = st.recursive(scalars, lambda inner: st.lists(inner) | st.dictionaries(st.text(), inner))


@thorough
@given(st.data(), scalars | values)
def test_any_value_in_any_position_is_read_or_refused(data, value):
    document = parse_toml(CLEAN) | msgspec.to_builtins({"limits": Limits()})
    del document["stand_in"]
    ring = document["rings"][0]
    tables = [document, document["reload"], document["limits"], ring, ring["stages"][1]]
    table = data.draw(st.sampled_from(tables))
    table[data.draw(st.sampled_from(list(table)))] = value
    assert_read_or_refused(lambda: parse_plan(document))


@thorough
@given(
    st.integers(0, len(CLEAN)), st.integers(0, 8), st.binary(max_size=6) | st.text().map(str.encode)
)
def test_any_damage_to_the_file_is_read_or_refused(folder, at, cut, put):
    # The model's line stays whole: a damaged path could pass for a name on Hugging Face.
    model = f'model = "{folder}/models/v1"\n'.encode()
    rest = edited('model = "models/v1"\n', "").encode()
    damaged = model + rest[:at] + put + rest[at + cut :]
    assert_read_or_refused(lambda: read(folder, damaged))
