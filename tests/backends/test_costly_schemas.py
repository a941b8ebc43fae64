"""A schema's crash, time and memory hurt only the request that has it."""

import itertools
import json
import os
import resource
import signal
import threading
import time
from random import Random

import numpy as np
import psutil
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends import prompts
from ringserve.backends.answer import Finish, Options
from ringserve.backends.attachments import attachment
from ringserve.backends.features import Sampling
from ringserve.backends.reference import Reference, sequence_table
from ringserve.backends.registry import backend_for
from ringserve.backends.sampling import grammar, matcher
from ringserve.gateway.api.constraints import Constraint
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.grammar import answers
from ringserve.head.core import IDLE_PROBE_S
from ringserve.rows import HAS_SAMPLER, SAMPLE
from ringserve.system import confined
from tests.backends.choosing import HI, choice, with_schema
from tests.backends.models import edit_json, tiny_model

ORDINARY = {"type": "json_object"}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tiny_model(tmp_path_factory.mktemp("tiny"))


@pytest.fixture(scope="module")
def model(folder):
    return Reference(folder)


def limit(monkeypatch, **limits):
    monkeypatch.setattr(prompts, "SCHEMA_LIMITS", prompts.SCHEMA_LIMITS._replace(**limits))


@pytest.mark.parametrize(
    ("schema", "limits"),
    [
        ({"const": list(range(5000))}, {}),
        ({"anyOf": [{"multipleOf": step} for step in range(9001, 9999)]}, {"seconds": 0.5}),
        ({"properties": {"x": {}}, "patternProperties": {"^a{6000000}$": {}}}, {"seconds": 60}),
    ],
    ids=["stack", "time", "memory"],
)
def test_a_schema_past_a_limit_is_refused(model, monkeypatch, schema, limits):
    with monkeypatch.context() as patch, pytest.raises(ApiError, match="too much") as caught:
        limit(patch, **limits)
        choice(model, messages=HI, response_format=with_schema(schema))
    assert (caught.value.status, caught.value.param) == (400, "response_format")
    found = choice(model, messages=HI, response_format=ORDINARY, max_tokens=3)
    assert found["message"]["content"].startswith("{")


def costly(random, depth):
    """A schema in which each keyword may be as large or as deep as a body allows."""
    count = int(10 ** random.uniform(0, 4))
    huge = int(10 ** random.uniform(0, 12))
    names = [f"k{number}" for number in range(count)]
    if not depth:
        return random.choice(
            [
                {"const": list(range(count))},
                {"enum": names},
                {"type": "integer", "multipleOf": huge},
                {"type": "string", "minLength": count, "maxLength": count + huge},
                {"type": "string", "pattern": f"^((a{{{count}}}){{{count}}}b?){{1,{huge}}}$"},
                {"allOf": [{"pattern": name} for name in names[:200]]},
                {"properties": {"x": {}}, "patternProperties": {f"^a{{{huge}}}$": {}}},
                {"prefixItems": [{}] * count, "minItems": huge},
                {"required": names, "maxProperties": huge},
                {"pattern": "(" * count + "a" + ")+" * count},
            ]
        )
    schema = costly(random, depth - 1)
    for _ in range(min(count, random.choice([1, 1, 60]))):
        schema = random.choice(
            [
                {"type": "array", "items": schema, "minItems": 1},
                {"type": "object", "properties": {"a": schema}, "required": ["a"]},
                {"anyOf": [schema, {"$ref": "#"}]},
                {"additionalProperties": schema},
            ]
        )
    return schema


@pytest.mark.parametrize("seed", range(3))
def test_large_and_deep_schemas_are_answered_or_refused_within_the_caps(model, monkeypatch, seed):
    limit(monkeypatch, seconds=0.3, memory_bytes=64 << 20)
    random, outcomes = Random(seed), set()
    peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    for _ in range(15):
        form = with_schema(costly(random, random.randrange(3)))
        began = time.thread_time()
        try:
            choice(model, messages=HI, response_format=form, max_tokens=4, seed=1)
            outcomes.add(200)
        except ApiError as error:
            assert error.status == 400 or error.code == "model_error", error
            outcomes.add(error.status)
        assert time.thread_time() - began < 5
    assert resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - peak_kib < 128 << 10
    assert {200, 400} <= outcomes


def test_a_grammar_that_overflows_the_last_stages_stack_fails_only_its_session(folder, monkeypatch):
    monkeypatch.setattr(grammar, "check", lambda _: None)
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    for name in ("QUICK", "COMPILING"):
        monkeypatch.setattr(grammar, name, getattr(grammar, name)._replace(stack_bytes=8 << 20))
    backend = backend_for(folder)
    pin = backend.pin(folder, {})
    whole = backend.load(folder, pin, range(3), blocks=2, device="", settings={})
    deep = answers.grammar(Constraint(schema={"const": list(range(5000))}), None, False)
    for session, text in enumerate([deep, 'start: "a"'], 1):
        sampler = backend.tokenizer(folder, pin).sampler(Sampling(grammar=text), 1, 0)
        whole.attach(attachment(session, session, sampler))
    table = np.concatenate([sequence_table([1], Options(1), [block]) for block in (0, 1)])
    table["session"] = table["seat"] = [1, 2]
    table["flags"] = SAMPLE | HAS_SAMPLER
    [[failed, fine]] = whole.run([(table, np.zeros((2, pin.row_bytes), np.uint8))])
    assert (failed[1:], fine[1]) == ((prompts.TOO_COSTLY.encode(), Finish.FAILED), b"a")


def test_costly_grammars_wait_only_for_each_other_and_only_while_they_are_wanted(monkeypatch):
    release, begun, compile_now = threading.Event(), threading.Semaphore(0), grammar._compile

    def compile_slowly(origin, limits, text, wanted):
        if "b" in text:
            if limits == grammar.QUICK:
                raise confined.EndedError
            begun.release()
            release.wait(60)
        return compile_now(origin, limits, text, wanted)

    def masks(text):
        grammars.start(text)
        return grammars.masks(text, [])

    monkeypatch.setattr(grammar, "_compile", compile_slowly)
    monkeypatch.setattr(grammar, "KEPT_GRAMMARS", 2)
    monkeypatch.setattr(grammar, "LANE_WAIT_S", 3600)
    monkeypatch.setattr(grammar, "CLAIM_S", 3600)
    grammars = grammar.Grammars([b"a", b"b"])
    costly = [f'start: "{"b" * length}"' for length in range(1, 12)]
    for text in costly:
        while text not in grammars._costly:
            assert masks(text) is None
    while masks('start: "a"') is None:
        pass
    assert all(begun.acquire(timeout=60) for _ in range(grammar.COSTLY_LANES))
    grammars._claimed_until |= dict.fromkeys(costly[:-1], 0)
    grammars.start('start: "aa"')
    release.set()
    while masks(costly[-1]) is None:
        pass
    assert begun.acquire(False) and not begun.acquire(False)


def test_a_costly_grammar_waits_only_so_long_and_stops_once_nobody_waits_for_it(monkeypatch):
    monkeypatch.setattr(grammar, "QUICK", grammar.QUICK._replace(seconds=0.05))
    monkeypatch.setattr(grammar, "COSTLY_LANES", 1)
    monkeypatch.setattr(grammar, "CLAIM_S", 3600)
    grammars = grammar.Grammars([b"1", b"2"])
    # A gateway refuses these steps, which llguidance takes very long over.
    first, second = (
        f'start: %json {{"type": "integer", "multipleOf": {step}}}' for step in (1 << 30, 1 << 29)
    )
    for text in (first, second):
        grammars.start(text)
        while text not in grammars._costly:
            assert grammars.masks(text, []) is None
    grammars._queued_until[second] = 0
    with pytest.raises(matcher.GrammarError, match="too many costly"):
        grammars.masks(second, [])
    grammars._claimed_until[first] = 0
    assert grammars._compiled[first].result(120) is None
    origin = psutil.Process(grammars._origin._process.call(os.getpid))
    assert not psutil.wait_procs(origin.children(), 60)[1]

    # A session that was only slow to come round still gets its grammar.
    ready = grammars._origin.fork(grammar.COMPILING)
    ready.call(matcher.take_grammar, 'start: "2"')
    monkeypatch.setattr(grammar, "_compile", lambda *job: job[-1]() and ready)
    while (masks := grammars.masks(first, [])) is None:
        pass
    assert masks.next(2)[0].tolist() == [False, True]


def test_a_begun_answer_waits_for_its_costly_grammar_however_many_are_before_it(monkeypatch):
    release, compile_now = threading.Event(), grammar._compile

    def compile_slowly(origin, limits, text, wanted):
        if limits == grammar.QUICK:
            raise confined.EndedError
        release.wait(60)
        return compile_now(origin, limits, text, wanted)

    def masks(text, answer):
        grammars.start(text)
        return grammars.masks(text, answer)

    monkeypatch.setattr(grammar, "_compile", compile_slowly)
    monkeypatch.setattr(grammar, "CLAIM_S", 3600)
    monkeypatch.setattr(grammar, "LANE_WAIT_S", 0)
    grammars = grammar.Grammars([b"a", b"b"])
    texts = [f'start: "a{"b" * length}"' for length in range(1, 8)]
    try:
        for text in texts:
            while text not in grammars._costly:
                assert masks(text, [0]) is None
        # Nor does a new answer under the same schema take its place in the line away.
        assert not any(masks(text, answer) for answer in ([0], []) for text in texts)
    finally:
        release.set()
    for text in texts:
        while (resumed := masks(text, [0])) is None:
            pass
        assert resumed.next(2)[0].tolist() == [False, True]


def kill(process):
    pid = process.call(os.getpid)
    os.kill(pid, signal.SIGKILL)
    assert process.done(60)


def test_killed_processes_cost_only_the_answer_that_one_of_them_held(monkeypatch):
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    grammars, text = grammar.Grammars([b"a", b"b"]), 'start: "ab"'
    grammars.start(text)
    one, other = grammars.masks(text, []), grammars.masks(text, [])
    assert one.next(2)[0].tolist() == other.next(2)[0].tolist() == [True, False]
    for process in (one._process, grammars._compiled[text].result(), grammars._origin._process):
        kill(process)
    with pytest.raises(matcher.GrammarError):
        one.take(0)
        one.next(2)
    other.take(0)
    assert other.next(2)[0].tolist() == [False, True]
    assert grammars.masks(text, [0]) is None
    grammars.start(text)
    assert grammars.masks(text, [0]).next(2)[0].tolist() == [False, True]


def test_a_resumed_answer_meets_a_bound_on_work_just_where_an_unbroken_one_does(monkeypatch):
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    words = (itertools.product(b"ab", repeat=length) for length in range(1, 9))
    texts = [b'"', *map(bytes, itertools.chain(*words))]
    grammars = grammar.Grammars(texts)
    grammars._origin.fork(grammar.COMPILING)
    low = "m._LIMITS = m.LLParserLimits(step_lexer_fuel=4000)"
    grammars._origin._process.call(exec, f"import {matcher.__name__} as m; {low}")
    answer = [0, *[1] * 7]

    def passes(masks):
        try:
            return masks.next(len(texts))[0].any()
        except matcher.GrammarError:
            return False

    ends = []
    for count in (8, 10):
        grammars.start(text := f'start: "\\"" /[ab]*a[ab]{{{count}}}/ "\\""')
        unbroken = grammars.masks(text, [])
        for length, token in enumerate(answer):
            passed = passes(unbroken)
            assert passed == passes(grammars.masks(text, answer[:length]))
            unbroken.take(token)
        ends.append(passed)
    assert ends == [True, False]


def test_a_resumed_answer_makes_no_earlier_mask_again(monkeypatch):
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    grammars, text = grammar.Grammars([b"a", b"b"]), 'start: /a{500}/ "b"'
    grammars._origin.fork(grammar.COMPILING)
    count = "m.made = []; m._mask = lambda mask=m._mask, made=m.made: made.append(1) or mask()"
    grammars._origin._process.call(exec, f"import {matcher.__name__} as m; {count}")
    grammars.start(text)
    masks = grammars.masks(text, [0] * 500)
    assert masks.next(2)[0].tolist() == [False, True]
    assert masks._process.call(eval, f"sys.modules['{matcher.__name__}'].made") == [1]


LONG = {"type": "string", "minLength": 500}


def watch_masks(monkeypatch, each):
    """Call `each` with an answer's process after every mask."""
    next_mask = grammar.Masks.next

    def watched(masks, size):
        found = next_mask(masks, size)
        each(masks._process)
        return found

    monkeypatch.setattr(grammar.Masks, "next", watched)


def test_an_answer_outlives_its_processes(model, monkeypatch):
    body = {"messages": HI, "response_format": with_schema(LONG), "max_tokens": 6, "seed": 1}
    expected = choice(model, **body)
    watch_masks(monkeypatch, kill)
    assert choice(model, **body) == expected


def test_the_process_of_an_answer_that_was_cut_off_goes_while_others_run(monkeypatch):
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    grammars, text = grammar.Grammars([b"a", b"b"]), "start: /a*/"
    grammars.start(text)
    running, cut_off = grammars.masks(text, []), grammars.masks(text, [])
    cut_off.next(2)
    process = psutil.Process(cut_off._process.call(os.getpid))
    for now in np.arange(0, 2 * (grammar.SWEEP_S + IDLE_PROBE_S), IDLE_PROBE_S):
        assert running.next(2)[0].tolist() == [True, False]
        running.take(0)
        grammars.end_step(now)
    process.wait(60)
    cut_off.take(0)
    with pytest.raises(grammar.MasksLostError):
        cut_off.next(2)


def test_a_stage_s_steps_end_the_process_of_an_answer_that_was_cut_off(model, monkeypatch):
    used, take = set(), grammar.Masks.take
    monkeypatch.setattr(grammar.Masks, "take", lambda masks, t: used.add(masks) or take(masks, t))
    monkeypatch.setattr(grammar, "SWEEP_S", 0)
    found = choice(model, messages=HI, response_format=with_schema(LONG), max_tokens=4)
    [masks] = used
    assert found["finish_reason"] == "length" and masks._process.call(os.getpid)
    choice(model, messages=HI, max_tokens=1)
    with pytest.raises(confined.EndedError):
        masks._process.call(os.getpid)


def test_no_pause_is_long_enough_to_end_an_answer_s_process(monkeypatch):
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    grammars, text = grammar.Grammars([b"a", b"b"]), "start: /a*/"
    grammars.start(text)
    masks = grammars.masks(text, [])
    for hour in range(40):
        grammars.end_step(3600 * hour)
        if hour % 4 == 0:
            assert masks.next(2)[0].tolist() == [True, False]
            masks.take(0)


def test_a_gateways_work_on_a_schema_outlives_a_killed_process(tmp_path, monkeypatch):
    limit(monkeypatch, seconds=600)
    once = f"os.rmdir({str(tmp_path)!r}) or os.kill(os.getpid(), signal.SIGKILL)"
    assert (
        prompts.on_schema(eval, f"{once} if Path({str(tmp_path)!r}).exists() else 'done'") == "done"
    )


def test_a_process_ends_with_its_last_user():
    origin = confined.Origin()
    copy = origin.fork(prompts.SCHEMA_LIMITS)
    running = [psutil.Process(each.call(os.getpid)) for each in (copy, origin._process)]
    del copy
    running[0].wait(60)
    del origin
    running[1].wait(60)


def test_a_panic_of_the_tokenizer_is_an_internal_error(tmp_path):
    path = tiny_model(tmp_path) / "tokenizer.json"
    added = json.loads(path.read_text())["added_tokens"]
    plain = added[0] | {"special": False}
    added.append(plain | {"id": 258, "content": "\r\r", "rstrip": True})
    added.append(plain | {"id": 259, "content": "\t\t", "lstrip": True})
    edit_json(path, added_tokens=added)
    with pytest.raises(ApiError, match="the tokenizer failed") as caught:
        choice(Reference(tmp_path), prompt="a\r\r\t\t b")
    assert caught.value.code == "internal_error"
