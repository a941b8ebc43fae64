"""Each model has its own lines, and a ring is reported under the name in its plan."""

import csv
import io

import pytest
from msgspec.structs import replace

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.usage.bills import ask
from tests.usage.books import NOW, ended
from tests.usage.model import RINGS, part, ring_id
from tests.usage.world import run_stage


def serve_two_models(books):
    books.generations |= {2: ("large", 0), 3: ("m", 0)}
    books.share()
    for generation in 1, 2, 3:
        rows = part("solo", 0, (generation, generation, 0, 10, NOW + 1), generation=generation)
        books.report("h6", rows, rings=((ring_id("solo", generation), RINGS["solo"]),))
        word = ended(generation, "completed", began=NOW + 1, tokens=generation)
        books.deliver(replace(word, generation=generation))
    books.checkpoint(3600)


def test_each_model_has_its_own_lines(books):
    serve_two_models(books)
    for period in {}, {"since": NOW + 0.5, "until": NOW + 2}:  # From totals, and from details.
        lines, gaps = books.export("tenant model", **period)
        billed = [(each["model"], each["rows"], each["completion_tokens"]) for each in lines]
        assert (billed, gaps) == ([("large", 10, 2), ("m", 20, 4)], [])
        assert books.bill(**period) == [(30, 6, 3)]
        assert books.bill(model="large", **period) == [(10, 2, 1)]


def test_a_line_with_a_generation_names_its_model(books):
    serve_two_models(books)
    for by in "stage", "generation", "request":
        named = {(line["generation"], line["model"]) for line in books.ask(by)[0]}
        assert named == {(1, "m"), (2, "large"), (3, "m")}
    assert "model" not in books.ask("tenant")[0][0]


def test_a_misspelt_model_has_no_complete_report(books):
    serve_two_models(books)
    assert books.gaps(model="lrage") == "no generation has had a model named 'lrage'"


def test_a_name_that_is_learnt_late_changes_no_closed_period(books):
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW), generation=2))
    books.checkpoint(10)
    first = books.export("model", until=books.now)
    assert [line["model"] for line in first[0]] == ["#2"]
    assert "generation 2 is not known" in books.gaps(model="m")
    books.report("h6", models=((2, "large"),))
    books.checkpoint(10)
    assert books.export("model", until=NOW + 10) == first
    assert [line["model"] for line in books.ask("model")[0]] == ["large"]


def test_the_logs_name_a_model_that_the_journal_has_lost(story):
    async def tell(world):
        async with world.loader(), world.agent() as reporter:
            await run_stage(reporter, [(1, 0, 0, 5)])
            assert await world.usage(model="m") == (5, "")

    story(tell)


def test_a_ring_that_has_returned_shares_the_lines_of_its_name(books):
    again = ring_id("solo~2"), replace(RINGS["solo"], name="solo~2")
    later = replace(part("solo", 0, (2, 2, 0, 7, NOW)), ring=again[0])
    books.report("h6", part("solo", 0, (1, 1, 0, 5, NOW)), later, rings=(again,))
    assert [(e["ring"], e["rows"]) for e in books.ask()[0] if e["host"] == "h6"] == [("solo", 12)]


def test_the_command_adds_a_column_and_moves_none_but_complete(cluster):
    def rows(*words):
        return list(csv.reader(io.StringIO(cluster.run("usage", "--csv", *words).stdout)))

    cluster.up(cluster.plan(ring("east", "h1", 12)))
    ask(cluster, 2)
    header, line = rows()
    assert (
        ",".join(header)
        == "generation,ring,index,host,layers,rows,repeated_rows,warming_rows,model,complete"
    )
    assert line[-2:] == ["m", "true"]
    header, line = rows("--by", "tenant,model", "--model", "m")
    assert (header[:3], line[1], line[-1]) == (["tenant", "model", "rows"], "m", "true")


@pytest.mark.parametrize("first_word", ["the journal's", "a host's"])
def test_a_load_whose_commit_was_lost_names_no_later_generation(books, first_word):
    books.generations[2] = "cheap", books.now
    books.share()
    books.generations[2] = "dear", books.now
    if first_word == "a host's":
        books.report("h6", rings=((ring_id("solo", 2), RINGS["solo"]),), models=((2, "dear"),))
    books.share()
    books.deliver(replace(ended(1, "completed"), generation=2))
    books.checkpoint(1)
    assert [line["model"] for line in books.ask("model")[0]] == ["dear"]


def test_a_generation_that_a_host_has_had_keeps_its_name(books):
    books.answer(1)
    books.generations[1] = "other", books.now
    books.checkpoint(1)
    assert [line["model"] for line in books.ask("model")[0]] == ["m"]


def test_a_gateway_s_log_names_the_model_once_the_store_and_every_host_s_disk_are_lost(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)))
    got = ask(cluster, 1)
    cluster.run("unload", 1)
    assert cluster.json("usage")["complete"]
    cluster.wipe("h1")
    cluster.lose_log()
    cluster.restart("h1")
    cluster.recover()
    (line,) = wait_for(
        lambda: cluster.json("usage", "--by", "model")["models"], "the gateway's log"
    )
    assert (line["model"], line["completion_tokens"]) == ("m", got["completion_tokens"])
