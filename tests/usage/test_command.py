"""`ringserve usage` on a running cluster, against what the clients were told."""

import csv
import io
import json
import time

import httpx
import pytest

from ringserve.client.usage import is_complete
from ringserve.proof.plans import ring
from ringserve.usage.tables import DAY_S
from tests.faults.holders import keep_most_copies_off

TENANTS = {"acme": "key-of-acme-0123456789", "=1+cmd|x": "key-of-formula-0123456789"}
ACME, FORMULA = TENANTS


@pytest.fixture(scope="module")
def up(module_cluster):
    keys = module_cluster.root / "keys.toml"
    keys.write_text("".join(f"{json.dumps(t)} = {json.dumps(k)}\n" for t, k in TENANTS.items()))
    rings = ring("east", "h1 h1 h2", [3, 4, 5]), ring("west", "h3 h4", [10, 2])
    module_cluster.up(module_cluster.plan(*rings), "--api-keys", keys)
    return module_cluster


def ask(cluster, prompt, tenant=ACME, **headers):
    reply = httpx.post(
        f"{cluster.gateways[0]}/v1/completions",
        json={"model": "m", "prompt": prompt, "max_tokens": 9, "ignore_eos": True},
        headers={"Authorization": f"Bearer {TENANTS[tenant]}", **headers},
        timeout=120,
        trust_env=False,
    )
    answer = reply.raise_for_status().json()
    used = answer["usage"]
    fresh = used["prompt_tokens"] - used["prompt_tokens_details"]["cached_tokens"]
    return answer["id"], fresh + used["completion_tokens"] - 1


def by_layer(report, measure="rows"):
    assert report["complete"], report["gaps"]
    layers = [0] * 12
    for stage in report["stages"]:
        first, last = map(int, stage["layers"].split("-"))
        for layer in range(first, last + 1):
            layers[layer] += stage[measure]
    return layers


def test_each_request_shows_its_rows_at_every_layer_with_and_without_the_cache(up):
    since = time.time()
    answers = [ask(up, "the same long prompt " * 40) for _ in range(2)]
    assert answers[1][1] < answers[0][1], "nothing was cached"
    for completion, rows in answers:
        assert by_layer(up.json("usage", "--request", completion)) == [rows] * 12
    assert by_layer(up.json("usage", "--since", since)) == [sum(r for _, r in answers)] * 12
    listed = up.json("usage", "--by", "request", "--since", since)["requests"]
    assert [(each["id"], each["rows"], each["result"]) for each in listed] == [
        (*answer, "completed") for answer in answers
    ]


def test_a_finished_request_that_is_resent_adds_only_repeats(up):
    completion, rows = ask(up, "once")
    assert by_layer(up.json("usage", "--request", completion), "repeated_rows") == [0] * 12
    again, repeated = ask(up, "once", **{"Idempotency-Key": completion})
    report = up.json("usage", "--request", again)
    assert (by_layer(report), by_layer(report, "repeated_rows")) == ([rows] * 12, [repeated] * 12)


def test_tenants_in_every_format(up):
    _, rows = ask(up, "a sum", FORMULA)
    (tenant,) = up.json("usage", "--by", "tenant", "--tenant", FORMULA)["tenants"]
    assert (tenant["tenant"], tenant["rows"], tenant["completed"]) == (FORMULA, rows, 1)
    first, *_ = csv.DictReader(io.StringIO(up.run("usage", "--by", "tenant", "--csv").stdout))
    assert (first["tenant"], first["rows"], first["complete"]) == (f"'{FORMULA}", str(rows), "true")
    header, line = up.run("usage", "--by", "generation", "--tenant", FORMULA).stdout.splitlines()
    assert (header.split()[:2], line.split()[:2]) == (["GENERATION", "ROWS"], ["1", str(rows)])
    assert "No usage" in up.run("usage", "--until", "2001-01-01").stdout


def test_a_day_that_has_not_ended_is_not_complete(up):
    began = time.time()
    ask(up, "today")
    *_, last = csv.DictReader(io.StringIO(up.run("usage", "--by", "day", "--csv").stdout))
    assert last["complete"] == "false" or time.time() // DAY_S > began // DAY_S
    refused = up.run("usage", "--by", "day", "--require-complete", check=False)
    assert refused.returncode and "give an earlier --until" in refused.stderr
    assert up.json("usage", "--by", "day", "--until", "0s")["complete"]


def test_only_the_lines_of_days_that_have_ended_are_complete(books):
    for number in 1, 2:
        books.answer(number)
        books.checkpoint(DAY_S if number == 1 else 1)
    lines, gaps = books.export("day tenant")
    assert [is_complete(line, gaps) for line in lines] == [True, False]
    books.silent.add("h1")
    books.checkpoint(1)
    lines, gaps = books.export("day tenant")
    assert [is_complete(line, gaps) for line in lines] == [False, False]


@pytest.mark.parametrize(
    ("words", "advice"),
    [
        (["--until", "2999-01-01"], "Wait until it has ended"),
        (["--model", "nameless"], "Check --model"),
        (["--generation", "99"], "Check --model and --generation"),
    ],
)
def test_no_advice_names_a_gap_that_cannot_be_accepted(up, words, advice):
    said = up.run("usage", *words).stderr
    assert advice in said and "--accept" not in said


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["--request", "cmpl-1-zz"], "not a completion's id"),
        (["--since", "yesterday"], "not a time"),
        (["--since", "1h", "--until", "2h"], "earlier than"),
        (["--generation", "-1"], "not a generation"),
    ],
)
def test_a_mistake_is_named(cluster, words, complaint):
    done = cluster.run("usage", *words, check=False)
    assert done.returncode == 2 and complaint in done.stderr and not done.stdout


def test_a_lost_last_host_is_counted_from_the_rows_that_came_back(cluster):
    # The spare can hold a copy of the log, without most of which no loader starts.
    cluster.up(cluster.plan(ring("east", "h1 h2 h3", 12)), "--spare-hosts", "h9")
    keep_most_copies_off(cluster, "h2", "h3")
    cluster.kill("loader")
    _, rows = ask(cluster, "nobody hears of this yet")
    cluster.wipe("h2")
    cluster.wipe("h3")
    cluster.restart("loader")
    report = cluster.json("usage")
    assert [stage["rows"] for stage in report["stages"]] == [rows] * 3
    assert not report["complete"] and "host h3 did not report" in report["gaps"][-1]
    refused = cluster.run("usage", "--csv", "--require-complete", check=False)
    assert refused.returncode and "may lack rows" in refused.stderr and not refused.stdout
    assert "--accept GAP" in refused.stderr
    cluster.run("usage", "--accept", ",".join(gap["id"] for gap in report["gap_details"]))
    accepted = cluster.json("usage", "--require-complete")["accepted_gaps"]
    assert ["gone on working" in each for each in accepted] == [False, True] * 2


def test_an_argument_that_is_not_utf_8_is_named(up):
    done = up.run("usage", "--tenant", "caf\udce9", check=False)
    assert done.returncode == 2 and "Traceback" not in done.stderr, done.stderr
    assert r"'caf\xe9' is not UTF-8" in done.stderr
