"""The checker passes an honest history, and convicts each kind of dishonest one."""

import subprocess
import sys

import psutil
import pytest
from msgspec.structs import replace

from ringserve.backends.stand_in.weights import write_model
from ringserve.proof import history
from ringserve.proof.check import check
from ringserve.proof.history import (
    Chunk,
    Exchange,
    Fault,
    LoadCommand,
    Processes,
    ReplaceCommand,
    Settled,
    StageProcess,
    StageUsage,
    UnloadCommand,
    UsageReport,
)
from ringserve.proof.local import wait_for
from ringserve.proof.oracle import Oracle
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from ringserve.system.errors import RingserveError

BODY = {"prompt": "a b c d", "max_tokens": 5, "ignore_eos": True}
RINGS = (ring("east", "h1 h2", 4),)
OLD = (StageProcess(1, "east", 0, "h1", 10), StageProcess(1, "east", 1, "h2", 11))
NEW = (StageProcess(2, "east", 0, "h1", 20), StageProcess(2, "east", 1, "h2", 21))


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    folders = {seed: tmp_path_factory.mktemp("model") for seed in (1, 2)}
    for seed, folder in folders.items():
        write_model(folder, 4, seed)
    return {seed: str(folder) for seed, folder in folders.items()}


def answer(models, at, generation, completion, key=None, weights=None):
    text = Oracle().answer(models[weights or generation], BODY, 100).text
    chunks = [Chunk(at, text[i : i + 7], generation, completion) for i in range(0, 35, 7)]
    chunks.append(Chunk(at, "", generation, completion, "length", (4, 0, 5)))
    return Exchange(at, at + 1, "g", BODY, "complete", tuple(chunks), 200, generation, key=key)


def report(at, old=(8, 8), new=(8, 8), complete=True, completion=None):
    stages = [
        StageUsage(generation, "east", index, ("0-1", "2-3")[index], rows, 0)
        for generation, counts in ((1, old), (2, new))
        for index, rows in enumerate(counts)
    ]
    return UsageReport(at, at + 1, complete, tuple(stages), completion)


@pytest.fixture
def honest(models):
    return {
        "load 1": LoadCommand(0, 1, models[1], RINGS, 1, True),
        "old list": Processes(2, OLD),
        "old": answer(models, 3, 1, "c1", key="k"),
        "load 2": LoadCommand(10, 12, models[2], RINGS, 2, True),
        "both": Processes(11, OLD + NEW),
        "new list": Processes(13, NEW),
        "new": answer(models, 14, 2, "c2"),
        "resend": answer(models, 16, 1, "c1", key="k"),
        "late list": Processes(50, NEW),
        "settled": Settled(51, (2,)),
        "usage": report(52),
        "one usage": report(54, old=(), completion="c2"),
        "unload": UnloadCommand(60, 61, 2),
        "empty": Processes(62, ()),
    }


def rules(events):
    return {(each.promise, each.rule) for each in check(events.values()).violations}


def test_an_honest_history_holds_every_promise(honest):
    verdict = check(honest.values())
    assert [verdict.word(promise) for promise in range(1, 6)] == ["held"] * 5


def test_an_empty_history_proves_nothing():
    assert {check([]).word(promise) for promise in range(1, 6)} == {"untested"}


def edit(name, **fields):
    return lambda h, models: {name: replace(h[name], **fields)}


def chunks(name, change, **fields):
    return lambda h, models: {
        name: replace(h[name], chunks=tuple(change(h[name].chunks)), **fields)
    }


def last_chunk(name, **fields):
    return chunks(name, lambda c: [*c[:-1], replace(c[-1], **fields)])


def add(event):
    return lambda h, models: {"added": event(models) if callable(event) else event}


def refusal(status, error, retry_after):
    return Exchange(70, 71, "g", BODY, "refused", (), status, error=error, retry_after=retry_after)


LIES = [
    (1, "wrong answer", chunks("new", lambda c: c[:1] + c)),
    (1, "wrong answer", chunks("new", lambda c: c[1:])),
    (1, "wrong answer", chunks("new", lambda c: c[:4] + c[5:])),
    (1, "wrong answer", chunks("new", lambda c: c[1:3], outcome="error", error="stalled")),
    (1, "wrong answer", lambda h, m: {"new": answer(m, 14, 2, "c2", weights=1)}),
    (1, "wrong answer", last_chunk("new", finish_reason="stop")),
    (1, "wrong answer", last_chunk("new", tokens=(4, 0, 6))),
    (1, "mixed generations", last_chunk("new", generation=1)),
    (1, "mixed generations", edit("new", generation=None)),
    (1, "unknown generation", add(lambda m: answer(m, 14, 7, "c7", weights=2))),
    (1, "stale answer", add(lambda m: answer(m, 13, 1, "c3"))),
    (2, "retired stage alive", add(Processes(40, OLD[:1] + NEW))),
    (2, "healthy stage disturbed", edit("late list", stages=(NEW[0], replace(NEW[1], pid=9)))),
    (3, "generation reused", edit("load 2", generation=1)),
    (3, "generation reused", add(lambda m: LoadCommand(70, 71, m[2], RINGS, 2, False))),
    (3, "generation revived", edit("settled", serving=(1, 2))),
    (3, "generation revived", add(lambda m: answer(m, 63, 2, "c4"))),
    (3, "unload failed", edit("unload", error="no")),
    (3, "stage left by unload", edit("empty", stages=NEW[:1])),
    (3, "duplicate stage", edit("both", stages=(*OLD, *NEW, replace(NEW[0], pid=9)))),
    (3, "misplaced stage", edit("both", stages=(*OLD, replace(NEW[0], host="h2")))),
    (3, "missing stage", edit("late list", stages=NEW[:1])),
    (3, "stranded stage", edit("late list", stages=OLD + NEW)),
    (3, "load lost", edit("settled", serving=())),
    (4, "cut stream looks whole", chunks("new", lambda c: c[:2], outcome="cut")),
    (4, "cut stream looks whole", last_chunk("new", finish_reason=None)),
    (4, "cut stream looks whole", edit("new", outcome="error", error="stalled")),
    (4, "unclear refusal", add(refusal(503, "no_ring", False))),
    (4, "unclear refusal", add(refusal(429, "", True))),
    (4, "unclear refusal", add(refusal(500, "internal_error", False))),
    (4, "no ending", chunks("new", lambda c: c[:2], outcome="hung")),
    (4, "no ending", chunks("new", lambda c: c[:2], outcome="broken")),
    (4, "two answers", lambda h, m: {"resend": answer(m, 16, 2, "c1", key="k")}),
    (4, "two answers", lambda h, m: {"resend": answer(m, 16, 1, "c9", key="k")}),
    (4, "two answers", add(lambda m: answer(m, 16, 2, "c9", key="c2"))),
    (4, "two answers", edit("resend", body={**BODY, "top_p": 0.5})),
    (4, "two answers", chunks("new", lambda c: [*c, c[-1]])),
    (4, "shared id", add(lambda m: answer(m, 16, 2, "c2"))),
    (5, "rows missing", lambda h, m: {"usage": report(52, new=(8, 7))}),
    (5, "rows missing", lambda h, m: {"usage": report(52, new=(8,))}),
    (5, "rows counted twice", lambda h, m: {"usage": report(52, old=(9, 8))}),
    (5, "rows counted twice", add(report(56, old=(9, 9), complete=False))),
    (5, "rows counted twice", add(report(56, completion="c2"))),
    (5, "count falls", add(report(56, old=(7, 7)))),
    (
        5,
        "running count falls",
        chunks("new", lambda c: [replace(c[0], tokens=(4, 0, 6)), *c[1:]]),
    ),
]


@pytest.mark.parametrize(("promise", "rule", "lie"), LIES, ids=[rule for _, rule, _ in LIES])
def test_each_lie_is_caught_and_explained(honest, models, promise, rule, lie):
    verdict = check((honest | lie(honest, models)).values())
    violation = next(each for each in verdict.violations if each.rule == rule)
    assert violation.promise == promise
    assert 1 <= len(violation.events) <= 3
    assert verdict.word(promise) == "BROKEN"
    assert violation.explanation in str(verdict)


def test_each_of_several_choices_is_judged_and_their_prompt_counts_once(honest, models):
    def judged(seeds=(0, 1), reasons=("length", "length"), prompt=4, rows=12):
        texts = (Oracle().answer(models[2], BODY | {"seed": seed}, 100).text for seed in seeds)
        said = enumerate(zip(texts, reasons, strict=True))
        got = tuple(Chunk(14, text, 2, "c2", why, (prompt, 0, 10), at) for at, (text, why) in said)
        new = replace(honest["new"], body=BODY | {"n": 2}, chunks=got)
        usage = report(52, old=(), new=(rows, rows), completion="c2")
        return rules(honest | {"new": new, "usage": usage, "one usage": usage})

    assert judged() == set()
    assert judged(seeds=(0, 0)) == judged(seeds=(1, 0)) == {(1, "wrong answer")}
    assert (1, "wrong answer") in judged(prompt=8)
    assert judged(reasons=("length", None)) == {(4, "cut stream looks whole")}
    assert judged(rows=16) == {(5, "rows counted twice")}
    assert judged(rows=8) == {(5, "rows missing")}


def test_a_prompt_that_only_a_resend_counts_is_owed(honest):
    broken = replace(honest["old"], chunks=honest["old"].chunks[:2], outcome="broken")
    lacking = honest | {"old": broken, "usage": report(52, old=(5, 5))}
    assert (5, "rows missing") in rules(lacking)
    other = Exchange(2, 3, "g", BODY, "broken", (), 200)
    assert (5, "rows missing") in rules(lacking | {"other": other})


def test_a_fault_excuses_only_its_own_victim(honest):
    honest["slow to stop"] = Processes(40, OLD[:1] + NEW)
    honest["broken"] = Exchange(70, 71, "g", BODY, "broken")
    others = {"a": Fault(9, 39, "pause", "agent", "h2"), "b": Fault(69, 72, "kill", "gateway", "f")}
    own = {"a": Fault(9, 39, "pause", "agent", "h1"), "b": Fault(69, 72, "kill", "gateway", "g")}
    assert rules(honest | others) == {(2, "retired stage alive"), (4, "no ending")}
    assert rules(honest | own) == set()


def test_a_report_may_lack_rows_only_if_it_says_so_and_no_disk_in_reach_has_them(honest):
    lacking = honest | {"usage": report(52, new=(8, 0), complete=False)}
    wipes = {host: Fault(15, 16, "wipe", "agent", host) for host in ("h1", "h2")}
    assert rules(lacking | {"one": wipes["h2"]}) == {(5, "rows missing")}
    assert rules(lacking | wipes) == set()
    assert rules(lacking | {"ledger": Fault(20, 21, "lost-log", "loader", "loader")}) == set()
    old_disk = Fault(20, 21, "old-disk", "loader", "loader")
    assert rules(lacking | {"ledger": old_disk}) == {(5, "rows missing")}
    assert rules(lacking | {"silent": Fault(51.5, 53, "pause", "agent", "h2")}) == set()
    assert rules(honest | wipes | {"usage": report(52, new=(8, 0))}) == {(5, "rows missing")}


def test_a_lost_ring_excuses_no_request_that_began_later_or_was_collected_before(honest):
    def missing(wiped_at, **more):
        wipes = {host: Fault(wiped_at, 40, "wipe", "agent", host) for host in ("h1", "h2")}
        lacking = {"usage": report(52, new=(0, 0), complete=False)}
        return (5, "rows missing") in rules(honest | wipes | lacking | more)

    assert not missing(14.5) and not missing(30)
    assert missing(13.5), "another ring must have answered it"
    assert missing(30, earlier=report(20))


def test_a_lost_ring_excuses_no_request_that_is_known_to_have_been_on_another(honest):
    def missing(*rings):
        wipes = {host: Fault(20, 40, "wipe", "agent", host) for host in ("h1", "h2")}
        sent = {k: replace(v, rings=rings) for k, v in honest.items() if isinstance(v, Exchange)}
        lacking = {"usage": report(52, new=(0, 0), complete=False)}
        return (5, "rows missing") in rules(honest | sent | wipes | lacking)

    assert missing("other")
    assert not (missing() or missing(RINGS[0].name) or missing("other", RINGS[0].name))


def test_the_disks_in_reach_are_those_of_a_ring_s_hosts_after_its_moves(honest):
    def missing(*lists, wiped="h2"):
        events = honest | dict(enumerate(lists)) | {"wipe": Fault(20, 21, "wipe", "agent", wiped)}
        events["usage"] = report(52, new=(0, 0), complete=False)
        return (5, "rows missing") in rules(events)

    moved = replace(NEW[0], host="h2"), NEW[1]
    assert not missing(Processes(13.5, moved))
    assert missing(Processes(13.5, moved), wiped="h1")
    assert missing(Processes(15.5, moved)), "the request had ended before the move"
    assert missing(Processes(13.2, moved), Processes(13.5, NEW)), "the stage had moved back"
    assert missing(Processes(13.5, (*moved, NEW[0]))), "the old stage still ran"
    assert missing(Processes(13.5, NEW[1:])), "a dead stage's disk is still there"


def test_a_load_that_never_told_its_number_explains_only_one_set_of_weights(models):
    events = {seed: LoadCommand(0, 1, models[seed], RINGS, None, False) for seed in models}
    events["first"] = answer(models, 2, 5, "c1", weights=2)
    assert rules(events) == set()
    events["second"] = answer(models, 3, 5, "c2", weights=1)
    assert rules(events) == {(1, "wrong answer")}


def test_a_key_may_be_forgotten_with_every_copy_of_the_log_but_an_id_may_not(honest, models):
    honest = {name: event for name, event in honest.items() if "usage" not in name}
    by_key = {"resend": answer(models, 16, 2, "c9", key="k")}
    by_id = {"again": answer(models, 16, 2, "c9", key="c2")}
    lost = {"lost": Fault(15, 15, "lost-keys", "store", "store")}
    kept = {"kept": Fault(15, 15, "lost-keys", "store", "store", copied_at=14.9)}
    wiped = {"wiped": Fault(15, 15.5, "wipe", "gateway", "g")}
    assert rules(honest | by_key | lost) == set()
    waived_later = {"lost": Fault(15, 15, "lost-keys", "store", "store", excused_at=30)}
    assert rules(honest | by_key | waived_later) == {(4, "two answers")}
    assert rules(honest | by_key | kept | wiped) == {(4, "two answers")}
    assert rules(honest | by_id | lost) == {(4, "two answers")}
    for kind in "kill", "old-disk", "wipe", "lost-log":
        excuse = {"loader": Fault(15, 15.5, kind, "loader", "loader")}
        assert rules(honest | by_key | excuse | wiped) == {(4, "two answers")}


def test_a_host_freed_from_an_amended_model_may_stand_by_for_one_that_shares_its_standby(models):
    mine, theirs = (ring("east", "h1", 4, standby="s1"),), (ring("east", "h3", 4, standby="s1"),)
    amended = LoadCommand(0, 1, models[2], (), 2, True, name="b", past_rings=theirs)
    events = {
        "mine": LoadCommand(0, 1, models[1], mine, 1, True, name="a"),
        "amended": amended,
        "fault": Fault(2, 9, "kill", "agent", "h3"),
        "freed": Processes(3, (StageProcess(2, "east", 0, "s1", 20),)),
        "taken": Processes(10, (StageProcess(1, "east", 0, "h3", 30),)),
    }
    assert rules(events) == set()
    unshared = replace(amended, past_rings=(ring("east", "h3", 4, standby="s2"),))
    assert rules(events | {"amended": unshared}) == {(3, "misplaced stage")}
    assert rules(events | {"freed": Processes(3, ())}) == {(3, "misplaced stage")}


def test_an_amendment_changes_what_is_planned(honest, models):
    west = (StageProcess(2, "west", 0, "h3", 30),)
    honest["amend"] = LoadCommand(20, 21, models[2], (ring("west", "h3", 4),), 2, True, amends=True)
    assert rules(honest | {"late list": Processes(50, west)}) == set()
    assert rules(honest | {"late list": Processes(50, NEW + west)}) == {(3, "stranded stage")}
    assert (3, "missing stage") in rules(honest)


def test_histories_saved_apart_merge_to_the_same_verdict(honest, tmp_path):
    events = list(honest.values())
    history.save(events[::2], tmp_path / "a")
    history.save(events[1::2], tmp_path / "b")
    assert history.read([tmp_path / "a", tmp_path / "b"]) == sorted(events, key=lambda e: e.at)
    (tmp_path / "b").write_text('{"type": "Header", "version": 2}\n')
    with pytest.raises(RingserveError, match="newer ringserve"):
        history.read([tmp_path / "b"])


def test_a_cluster_finds_its_own_orphans_and_no_stranger(cluster, module_cluster):
    program = (
        "import os, setproctitle, time\n"
        "setproctitle.setproctitle('ringserve stage 3 east 1')\n"
        "if os.fork() == 0: print(flush=True); time.sleep(600)"
    )
    parent = cluster.spawn([sys.executable, "-c", program])
    parent.stdout.readline()
    parent.wait()
    assert [(s.generation, s.ring, s.index) for s in cluster.stages()] == [(3, "east", 1)]
    assert module_cluster.stages() == []
    cluster.signal_stage(cluster.stages()[0])


def test_a_cluster_dies_with_an_owner_that_is_killed(tmp_path):
    program = (
        "import os, pathlib, sys\n"
        "from ringserve.proof.local import LocalCluster\n"
        "cluster = LocalCluster(pathlib.Path(sys.argv[1]))\n"
        "print(cluster.spawn(['sleep', '600']).pid, flush=True)\n"
        "sys.stdin.read()"
    )
    argv = [sys.executable, "-c", program, tmp_path]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        member = psutil.Process(int(owner.stdout.readline()))
        owner.kill()
    assert wait_for(lambda: not alive(member), "the member to die")


@pytest.mark.parametrize("unconfirmed", [(), ("h1",)])
@pytest.mark.parametrize("cut", ["g", "another gateway"])
def test_only_an_unconfirmed_unload_and_a_cut_off_gateway_explain_later_work(
    honest, models, unconfirmed, cut
):
    honest["unload"] = replace(honest["unload"], unconfirmed_hosts=unconfirmed)
    honest["cut"] = Fault(59, 65, "cut", "gateway", cut)
    left = {"left": Exchange(63, 64, "g", BODY, "hung_up", (), 0), "last": report(70, new=(20, 20))}
    late = {"late": answer(models, 63, 2, "c4")}
    excused = unconfirmed and cut == "g"
    assert rules(honest | left) == (set() if excused else {(5, "rows counted twice")})
    assert rules(honest | late) == (set() if excused else {(3, "generation revived")})


def test_an_unconfirmed_unload_excuses_no_answer_after_a_complete_load(honest, models):
    honest["early unload"] = UnloadCommand(8, 9, 1, "", ("h1", "h2"))
    honest["stale"] = answer(models, 13, 1, "c3")
    assert (1, "stale answer") in rules(honest)


def test_a_doubled_host_excuses_stages_left_by_an_unload_but_no_answer(honest, models):
    honest["unload"] = replace(honest["unload"], doubled_hosts=("h1",))
    honest["empty"] = Processes(62, NEW[:1])
    assert rules(honest) == set()
    honest["late"] = answer(models, 63, 2, "c4")
    assert rules(honest) == {(3, "generation revived")}


MOVED = (NEW[0], StageProcess(2, "east", 1, "h3", 31))


@pytest.fixture
def moved(honest):
    """The last stage goes from h2 to h3, for no reason yet."""
    return honest | {"moving": Processes(21, NEW + MOVED[1:]), "late list": Processes(50, MOVED)}


def test_a_stage_moves_only_to_a_host_that_an_operator_named(moved):
    assert {(3, "misplaced stage"), (3, "duplicate stage")} <= rules(moved)
    assert rules(moved | {"replace": ReplaceCommand(20, 22, "h2", "h3")}) == set()
    assert (3, "misplaced stage") in rules(moved | {"replace": ReplaceCommand(20, 22, "h2", "h4")})
    assert (3, "misplaced stage") in rules(moved | {"replace": ReplaceCommand(30, 32, "h2", "h3")})


def test_a_stage_that_has_moved_keeps_its_process_too(moved):
    moved["replace"] = ReplaceCommand(20, 22, "h2", "h3")
    moved["restarted"] = Processes(55, (NEW[0], replace(MOVED[1], pid=32)))
    assert rules(moved) == {(2, "healthy stage disturbed")}


def test_a_stage_that_was_killed_while_the_list_was_read_was_not_disturbed(honest):
    honest["late list"] = Processes(50, (NEW[0], replace(NEW[1], pid=32)), took_s=0.2)
    assert rules(honest | {"kill": Fault(50.1, 50.1, "kill", "stage", "h2")}) == set()
    too_late = Fault(50.3, 50.3, "kill", "stage", "h2")
    assert rules(honest | {"kill": too_late}) == {(2, "healthy stage disturbed")}


def test_a_stage_may_start_anew_if_it_was_moved_away_and_back_between_two_lists(honest):
    disturbed = (2, "healthy stage disturbed")
    honest["late list"] = Processes(50, (NEW[0], replace(NEW[1], pid=32)))
    away, back = ReplaceCommand(44, 45, "h2", "h3"), ReplaceCommand(46, 47, "h3", "h2")
    assert rules(honest | {"away": away, "back": back}) == set()
    assert disturbed in rules(honest | {"away": away})
    assert disturbed in rules(honest | {"back": back})
    assert disturbed in rules(honest | {"away": replace(away, error="no"), "back": back})
    assert disturbed in rules(honest | {"away": away, "back": replace(back, at=51, ended_at=52)})


def test_a_stage_moves_to_a_standby_only_after_a_fault(moved):
    moved["load 2"] = replace(moved["load 2"], rings=(ring("east", "h1 h2", 4, standby="h3"),))
    assert (3, "misplaced stage") in rules(moved)
    assert rules(moved | {"fault": Fault(19, 40, "pause", "agent", "h2")}) == set()


def test_a_host_of_the_plan_takes_anothers_stage_only_after_it_was_given_up(moved):
    moved["load 2"] = replace(moved["load 2"], rings=(ring("east", "h1 h2", 4, standby="h3"),))
    moved["fault"] = Fault(19, 40, "pause", "agent", "h2")
    moved["second fault"] = Fault(41, 49, "pause", "agent", "h1")
    on_h2 = StageProcess(2, "east", 0, "h2", 40)
    assert rules(moved | {"late list": Processes(50, (on_h2, MOVED[1]))}) == set()
    del moved["moving"]
    assert (3, "misplaced stage") in rules(moved | {"late list": Processes(50, (on_h2, NEW[1]))})


@pytest.mark.parametrize(
    ("stages", "rule"),
    [
        (NEW, (3, "stage left by replace")),
        (NEW + MOVED[1:], (3, "stranded stage")),
        (NEW[:1], (3, "missing stage")),
        ((replace(NEW[0], pid=30), MOVED[1]), (2, "healthy stage disturbed")),
    ],
)
def test_a_move_leaves_one_process_for_each_stage_and_disturbs_no_other(moved, stages, rule):
    moved["replace"] = ReplaceCommand(20, 22, "h2", "h3")
    assert rule in rules(moved | {"late list": Processes(50, stages)})


@pytest.fixture
def two_models(models):
    def asked(exchange, name):
        return replace(exchange, body=BODY | {"model": name})

    return {
        "load a": LoadCommand(0, 1, models[1], RINGS, 1, True, name="a"),
        "load b": LoadCommand(10, 12, models[2], RINGS, 2, True, name="b"),
        "a": asked(answer(models, 14, 1, "c1"), "a"),
        "b": asked(answer(models, 16, 2, "c2"), "b"),
        "list": Processes(50, OLD + NEW),
        "settled": Settled(51, (1, 2)),
    }


def test_a_load_retires_only_its_own_models_generations(two_models):
    assert rules(two_models) == set()
    ended = {"list": Processes(50, NEW), "settled": Settled(51, (2,))}
    assert rules(two_models | ended) == {(3, "load lost")}


def test_a_request_is_answered_by_the_model_that_it_names(two_models):
    two_models["a"] = replace(two_models["a"], body=BODY | {"model": "b"})
    assert rules(two_models) == {(1, "wrong model")}


def test_a_ring_may_start_anew_only_whole_and_after_a_later_load(honest, models):
    anew = tuple(replace(stage, pid=stage.pid + 10) for stage in NEW)
    honest["late list"] = Processes(50, anew)
    assert rules(honest) == {(2, "healthy stage disturbed")}
    honest["swap"] = LoadCommand(20, 30, models[1], RINGS, 3, False, "it failed")
    assert rules(honest) == set()
    at_rest = {"list at rest": Processes(40, NEW), "at rest": Settled(40, (2,))}
    assert rules(honest | at_rest) == {(2, "healthy stage disturbed")}
    honest["late list"] = Processes(50, (NEW[0], anew[1]))
    assert rules(honest) == {(2, "healthy stage disturbed")}


def test_a_ring_may_start_anew_while_a_lost_host_has_yet_to_hear_of_its_stop(honest, models):
    disturbed = {(2, "healthy stage disturbed")}
    honest["before"] = Processes(19, NEW)
    honest["returning"] = Processes(25, (replace(NEW[0], pid=30), NEW[1]))
    honest["late list"] = Processes(50, (replace(NEW[0], pid=30), replace(NEW[1], pid=31)))
    swap = LoadCommand(20, 24, models[1], RINGS, 3, False, "it failed")
    lost = Fault(21, 40, "pause", "agent", "h2")
    assert rules(honest | {"swap": swap, "lost": lost}) == set()
    assert rules(honest | {"lost": lost}) == disturbed
    for heard in (replace(lost, kind="slow"), replace(lost, ended_at=22), replace(lost, at=26)):
        assert rules(honest | {"swap": swap, "lost": heard}) == disturbed


@pytest.mark.parametrize(
    ("hosts", "has_stopped", "is_allowed"),
    [("h2 h4", True, True), ("h5 h4", True, False), ("h2 h4", False, False)],
)
def test_a_ring_returns_only_on_a_standby_that_could_have_relieved_its_host(
    honest, models, hosts, has_stopped, is_allowed
):
    later = (ring("west", hosts, 4, standby="h3"),)
    honest["swap"] = LoadCommand(20, 30, models[1], later, 3, False, "it failed")
    honest["fault"] = Fault(21, 40, "pause", "agent", "h2")
    honest["meanwhile"] = Processes(25, () if has_stopped else NEW)
    honest["late list"] = Processes(50, (replace(NEW[0], pid=30), MOVED[1]))
    assert ((3, "misplaced stage") not in rules(honest)) == is_allowed


@pytest.mark.parametrize(
    ("hosts", "returned", "is_allowed"),
    [("h2 h4", "east", True), ("h5 h4", "east", False), ("h2 h4", "west", False)],
)
def test_a_ring_may_return_while_its_lost_host_still_has_the_retired_stage(
    honest, models, hosts, returned, is_allowed
):
    later = (ring("west", hosts, 4, standby="h3"),)
    honest["swap"] = LoadCommand(20, 30, models[1], later, 3, False, "it failed")
    honest["fault"] = Fault(21, 40, "pause", "agent", "h2")
    honest["meanwhile"] = Processes(25, NEW[1:])
    stages = replace(NEW[0], pid=30), MOVED[1]
    honest["returning"] = Processes(31, (*stages, NEW[1]), returned=((2, returned),))
    honest["late list"] = Processes(50, stages)
    broken = rules(honest) & {(3, "misplaced stage"), (3, "duplicate stage")}
    assert len(broken) == (0 if is_allowed else 2)


@pytest.mark.parametrize("flaw", ["", "not relieved", "still in use", "not shared", "not named"])
def test_a_stopped_ring_s_host_is_a_spare_once_a_later_generation_has_relieved_it(models, flaw):
    def east(host):
        return ring("east", host, 4, standby="s2" if flaw == "not shared" else "s1")

    rings = east("h3" if flaw == "not named" else "h2"), ring("west", "h1", 4, standby="s1")
    later = StageProcess(2, "east", 0, "h2" if flaw == "not relieved" else east("h2").standby[0], 3)
    kept = [StageProcess(1, "east", 0, "h2", 2)] * (flaw == "still in use")
    events = [
        LoadCommand(0, 1, models[1], rings, 1, True),
        LoadCommand(2, 30, models[2], (east("h2"),), 2, False),
        Fault(3, 40, "pause", "agent", "h1"),
        Processes(5, (later, *kept)),
        Processes(6, (later, *kept, StageProcess(1, "west", 0, "h2", 4))),
    ]
    assert ((3, "misplaced stage") in rules(dict(enumerate(events)))) == bool(flaw)


@pytest.mark.parametrize(("first_on", "is_allowed"), [("s1", True), ("h2", False)])
def test_a_host_is_free_from_the_start_only_if_its_stage_first_starts_on_a_standby(
    models, first_on, is_allowed
):
    early = StageProcess(1, "east", 0, "h2", 1)
    events = [
        LoadCommand(0, 1, models[1], (ring("east", "h1 h2", 4, standby="s1"),), 1, False),
        Fault(0, 40, "pause", "agent", "h1"),
        Processes(5, (early,)),
        Processes(5.001, (early, StageProcess(1, "east", 1, first_on, 2))),
        Processes(9, (early, StageProcess(1, "east", 1, "s1", 3))),
    ]
    assert ((3, "misplaced stage") not in rules(dict(enumerate(events)))) == is_allowed


@pytest.mark.parametrize(
    ("rolls_back", "began_on", "moved_to", "is_allowed"),
    [(2, "s1", "h2", True), (0, "s1", "h2", False), (2, "h3", "h2", False), (2, "s1", "h1", False)],
)
def test_a_rollback_that_began_on_a_standby_may_return_to_the_host_of_its_plan(
    models, rolls_back, began_on, moved_to, is_allowed
):
    written = (ring("east", "h1 h2", 4, standby="s1"),)
    placed = (ring("east", f"h1 {began_on}", 4, standby="s1"),)
    events = [
        LoadCommand(0, 1, models[1], written, 1, True),
        Fault(2, 8, "pause", "agent", "h2"),
        LoadCommand(4, 4, models[1], placed, 2, False, rolls_back=1),
        LoadCommand(6, 6, models[1], placed, 3, False, rolls_back=rolls_back),
        Processes(9, (StageProcess(3, "east", 1, moved_to, 1),)),
    ]
    assert ((3, "misplaced stage") not in rules(dict(enumerate(events)))) == is_allowed


@pytest.mark.parametrize(("loaded_at", "is_allowed"), [(4, True), (20, False)])
def test_a_load_frees_no_host_before_it_was_asked_for(models, loaded_at, is_allowed):
    mine, theirs = (ring("east", "h1", 4, standby="s1"),), (ring("east", "h3", 4, standby="s1"),)
    taken = StageProcess(1, "east", 0, "h3", 1)
    events = [
        LoadCommand(0, 1, models[1], mine, 1, True, name="a"),
        LoadCommand(loaded_at, 30, models[2], theirs, 2, True, name="b"),
        Fault(2, 40, "pause", "agent", "h1"),
        Processes(5, (taken,)),
        Processes(25, (taken, StageProcess(2, "east", 0, "s1", 2))),
    ]
    assert ((3, "misplaced stage") not in rules(dict(enumerate(events)))) == is_allowed


def test_a_load_that_failed_leaves_the_good_one_whole(honest, models):
    both = (*RINGS, ring("west", "h3", 4))
    honest["load 2"] = replace(honest["load 2"], rings=both)
    honest["swap"] = LoadCommand(20, 30, models[1], both, 3, False, "it failed")
    assert (3, "missing stage") in rules(honest)


@pytest.mark.parametrize(
    ("kind", "at"),
    [("pause", 30), ("slow link", 21), ("cut from the other hosts", 21), ("bursts of loss", 21)],
)
def test_a_host_that_could_hear_of_the_stop_excuses_no_restart(honest, models, kind, at):
    honest["before"] = Processes(19, NEW)
    honest["still"] = Processes(28, NEW)
    honest["returning"] = Processes(35, (replace(NEW[0], pid=30), NEW[1]))
    honest["late list"] = Processes(50, (replace(NEW[0], pid=30), NEW[1]))
    swap = LoadCommand(20, 24, models[1], RINGS, 3, False, "it failed")
    assert rules(honest | {"swap": swap, "lost": Fault(at, 40, kind, "agent", "h2")}) == {
        (2, "healthy stage disturbed")
    }
