"""A request's cached count is settled once, and its rows always follow the manual's formula."""

import json
import socket
from array import array
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from msgspec import msgpack
from msgspec.structs import astuple, replace

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Sending
from ringserve.rows import CHOICE_SHIFT
from ringserve.usage.streams import Streams, left_in
from tests.usage.books import NOW, Books, ended, in_each_order
from tests.usage.model import part

SECOND = 1 << CHOICE_SHIFT
STORIES = {
    "a colder resend": ([(0, 6, 10), (2, 0, 10)], {0: (6,), 2: (0,)}, (6, 4, 10)),
    "a warmer resend": ([(0, 2, 10), (2, 7, 10)], {0: (2,), 2: (7,)}, (2, 8, 3)),
    "a colder replay": ([(0, 6, 9), (1, 0, 10)], {0: (6,)}, (6, 4, 9)),
    "a warmer replay": ([(0, 0, 2), (1, 6, 10)], {0: (6,)}, (6, 4, 2)),
    "its own prefill": ([(0, 0, 5), (2, 4, 10)], {2: (4,)}, (0, 10, 1)),
    "partly its own": ([(0, 1, 3), (2, 6, 10), (3, 0, 10)], {2: (6,), 3: (0,)}, (4, 6, 10)),
    "a preempted prefill": ([(0, 0, 2), (1, 6, 10)], {0: (4,)}, (4, 6, 0)),
    "two prompts": (
        [(0, 0, 5), (0, SECOND + 3, SECOND + 4), (1, SECOND, SECOND + 4)],
        {0: (0, 3)},
        (3, 6, 4),
    ),
}
"""When each attempt began and its range, what each sending found, and the bill."""


def word(after_s, cached):
    sent = ended(1, "completed", began=NOW + after_s, cached=sum(cached), born=NOW)
    return replace(sent, cached_by_choice=cached)


def bill(books, **period):
    (line,) = books.ask("tenant", **period)[0]
    return line["cached_tokens"], line["rows"], line["repeated_rows"]


@pytest.mark.parametrize(("attempts", "found", "billed"), STORIES.values(), ids=STORIES)
def test_a_retry_changes_nothing_but_repeated_rows(attempts, found, billed):
    books = Books(InMemory())
    books.now += 10
    facts = [
        ("h6", [part("solo", 0, (1, session, start, end, NOW + after_s))], ())
        for session, (after_s, start, end) in enumerate(attempts, 1)
    ]
    first, *resends = (word(*each) for each in found.items())
    facts += [("g", [], (each,)) for each in (replace(first, sending=Sending.UNANSWERED), *resends)]
    for _ in in_each_order(books, *facts):
        assert bill(books) == billed


def test_a_resend_that_another_gateway_dates_too_early_settles_nothing():
    for sending, found in (Sending.FIRST, 0), (Sending.UNANSWERED, 7), (Sending.RESENT, 7):
        books = Books(InMemory())
        books.now += 10
        ranges = (1, 1, 4, 10, NOW + 0.1), (1, 2, found, 10, NOW)
        for _ in in_each_order(
            books,
            ("h6", [part("solo", 0, *ranges)], ()),
            ("g", [], (replace(word(0.1, (4,)), sending=sending),)),
            ("h1", [], (word(0, (found,)),)),
        ):
            assert bill(books) == (4, 6, 10 - found)


def test_a_bill_of_format_7_stays_as_it_was_and_a_resend_adds_nothing(books):
    for session, cached in (1, 6), (2, 4):
        books.report("h6", part("solo", 0, (1, session, cached, 10, books.now)))
        books.deliver(ended(1, "completed", began=books.now, cached=cached, born=NOW))
        books.checkpoint(1)
    books.report("h6", part("solo", 0, (1, 3, 0, 10, books.now)))
    books.deliver(word(2, (0,)))
    books.checkpoint(1)
    assert (bill(books, until=NOW + 2), bill(books)) == ((4, 6, 4), (4, 6, 14))


def test_a_resend_adds_no_rows_to_a_list_of_prompts_that_format_7_billed(books):
    ranges = (1, 1, 3, 5, books.now), (1, 2, SECOND + 3, SECOND + 5, books.now)
    books.report("h6", part("solo", 0, *ranges))
    books.deliver(ended(1, "completed", began=books.now, cached=6, born=NOW))
    books.checkpoint(1)
    ranges = (1, 3, 0, 5, books.now), (1, 4, SECOND, SECOND + 5, books.now)
    books.report("h6", part("solo", 0, *ranges))
    books.deliver(word(1, (0, 0)))
    books.checkpoint(1)
    assert bill(books) == (6, 4, 10)


@pytest.mark.parametrize("after_s", [0.5, 3])
@pytest.mark.parametrize("cached", [0, 4])
def test_the_rows_of_a_hedge_that_overtook_the_first_sending_are_not_cached(cached, after_s):
    books = Books(InMemory())
    books.now += 10
    ranges = (1, 2, cached, 10, NOW + after_s), (1, 1, 7, 10, NOW + after_s + 0.3)
    for _ in in_each_order(
        books,
        ("h6", [part("solo", 0, *ranges)], ()),
        ("g", [], (replace(word(0, (7,)), sending=Sending.FIRST),)),
        ("h1", [], (replace(word(after_s, (cached,)), sending=Sending.UNANSWERED),)),
    ):
        assert bill(books) == (cached, 10 - cached, 3)


def test_a_colder_hedge_that_ran_second_settles_nothing():
    books = Books(InMemory())
    books.now += 10
    for _ in in_each_order(
        books,
        ("h6", [part("solo", 0, (1, 1, 6, 10, NOW), (1, 2, 0, 10, NOW + 0.5))], ()),
        ("g", [], (replace(word(0, (6,)), sending=Sending.FIRST),)),
        ("h1", [], (replace(word(0.5, (0,)), sending=Sending.UNANSWERED),)),
    ):
        assert bill(books) == (6, 4, 10)


def test_the_rows_of_a_hedge_that_overtook_and_got_no_token_are_not_cached():
    books = Books(InMemory())
    books.now += 10
    books.report("h6", part("solo", 0, (1, 2, 0, 7, NOW + 0.5), (1, 1, 7, 10, NOW + 0.8)))
    books.deliver(replace(word(0, (7,)), sending=Sending.FIRST))
    books.checkpoint(1)
    assert bill(books) == (0, 10, 0)


def test_rows_that_a_request_ran_on_another_ring_take_nothing_off_its_count():
    books = Books(InMemory())
    books.now += 10
    books.report("h1", part("east", 3, (1, 2, 0, 7, NOW + 0.5)))
    books.report("h6", part("solo", 0, (1, 1, 7, 10, NOW + 0.8)))
    books.deliver(replace(word(0, (7,)), sending=Sending.FIRST))
    books.checkpoint(1)
    assert bill(books) == (7, 3, 7)


def post(cluster, body, key=None):
    headers = {"Idempotency-Key": key} if key else {}
    url = f"{cluster.gateways[0]}/v1/completions"
    reply = httpx.post(url, json=body, headers=headers, timeout=120, trust_env=False)
    return reply.raise_for_status().json()


def asking(prompt, **more):
    return {"model": "m", "prompt": prompt, "max_tokens": 4, "ignore_eos": True, **more}


def billed(cluster, answer):
    asked = "--by", "request", "--request", answer["id"]
    wait_for(lambda: cluster.json("usage", *asked)["complete"], "a complete report")
    (line,) = cluster.json("usage", *asked)["requests"]
    assert line["id"] == answer["id"]
    new = line["prompt_tokens"] - line["cached_tokens"] + line["completion_tokens"]
    assert line["rows"] == new - len(answer["choices"])
    return line["cached_tokens"], line["rows"]


def resend_after_an_eviction(cluster):
    limits = {"context_tokens": 2048, "cache_rows": 2048, "host_cache_rows": 0}
    cluster.up(cluster.plan(ring("east", "h1 h2", 12), limits=limits))
    post(cluster, asking([1] * 401))
    body = asking([[2] * 40, [1] * 401], n=2)
    before = billed(cluster, post(cluster, body, "order"))
    assert before[0] == 400
    for other in range(3, 9):
        post(cluster, asking([other] * 2000))
    return before, post(cluster, body, "order")


def test_a_resend_after_an_eviction_keeps_its_bill(cluster):
    before, again = resend_after_an_eviction(cluster)
    assert billed(cluster, again) == before
    assert cluster.json("usage", "--request", again["id"])["stages"][0]["repeated_rows"] > 400


def test_a_resend_s_response_states_the_billed_cached_count(cluster):
    before, again = resend_after_an_eviction(cluster)
    assert again["usage"]["prompt_tokens_details"]["cached_tokens"] == before[0]


def test_rows_that_were_lost_unrun_and_then_found_cached_are_billed_as_cached():
    books = Books(InMemory())
    books.report("h6", part("solo", 0, (1, 2, 6, 10, NOW)))
    books.deliver(word(0, (0,)))
    books.checkpoint(1)
    assert bill(books) == (6, 4, 0)


def test_the_longest_tenant_s_longest_list_of_prompts_outlives_its_gateway(tmp_path):
    streams = Streams(tmp_path / "streams")
    streams.put(1, replace(word(0, (512,) * 128), tenant="t" * 512, completion_id="c" * 80))
    streams.close()
    assert not streams.error


def test_the_largest_deliveries_are_read_back(tmp_path):
    largest = replace(word(0, (2**20,) * 256), tenant="t" * 512, completion_id="c" * 140)
    streams = Streams(tmp_path / "streams")
    for client in 1, 2:
        streams.put(client, largest)
    streams.count(2, 99)
    streams.close()
    assert list(left_in(tmp_path / "streams")) == [largest, replace(largest, completion_tokens=99)]


def test_the_counts_that_a_gateway_of_0_8_0_left_are_read(tmp_path):
    data = msgpack.encode(astuple(sent := ended(1, "completed"))[:10])
    counts = array("I", [50, 60]).tobytes().ljust(4 << 16, b"\0")
    slot = (len(data).to_bytes(2) + data).ljust(1024, b"\0")
    (path := tmp_path / "streams").write_bytes(counts + 2 * slot)
    assert list(left_in(path)) == [replace(sent, completion_tokens=each) for each in (50, 60)]


def slow_prefill(cluster):
    cluster.up(cluster.plan(ring("east", "h1 h2", 12), stand_in={"row_us": 200}))
    return asking([5] * 6000)


def await_rows(cluster):
    wait_for(lambda: cluster.json("usage")["stages"][-1]["rows"], "some of the prompt to be read")


def test_a_prefill_that_lost_its_agent_is_not_cached(cluster):
    body = slow_prefill(cluster)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(post, cluster, body)
        await_rows(cluster)
        cluster.kill("h1")
        cluster.restart("h1")
    assert answer.result()["usage"]["prompt_tokens_details"]["cached_tokens"] == 0
    assert billed(cluster, answer.result()) == (0, 6003)


@pytest.mark.parametrize("head_restarts", [False, True])
def test_a_prefill_that_its_client_gave_up_is_not_cached(cluster, head_restarts):
    body = slow_prefill(cluster)
    url, text = httpx.URL(cluster.gateways[0]), json.dumps(body)
    head = "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: order\r\n"
    with socket.create_connection((url.host, url.port)) as client:
        client.sendall(f"{head}Content-Length: {len(text)}\r\n\r\n{text}".encode())
        await_rows(cluster)
    if head_restarts:
        cluster.kill("h1")
        cluster.restart("h1")
    assert billed(cluster, again := post(cluster, body, "order")) == (0, 6003)
    assert stated(again) == 0


def stated(answer):
    return answer["usage"]["prompt_tokens_details"]["cached_tokens"]


def test_every_sending_states_the_billed_count_on_a_warmer_or_colder_ring(cluster):
    limits = {"context_tokens": 2048, "cache_rows": 2048, "host_cache_rows": 0}
    cluster.up(cluster.plan(ring("east", "h1 h2", 12), limits=limits))
    post(cluster, asking([1] * 161))
    keyed, plain = (asking([1] * 160 + [each] * 300) for each in (2, 3))
    with ThreadPoolExecutor(4) as pool:
        hedges = list(pool.map(lambda _: post(cluster, keyed, "order"), range(4)))
    others = [post(cluster, plain)]
    for evictions in 0, 3:
        for other in range(evictions):
            post(cluster, asking([4 + other] * 2000))
        others.append(post(cluster, plain, others[0]["id"]))
        hedges += (post(cluster, keyed, key) for key in ("order", hedges[0]["id"]))
    for answers in hedges, others:
        assert {(each["id"], stated(each)) for each in answers} == {(answers[0]["id"], 160)}
    post(cluster, plain, others[0]["id"].replace("x160", "x448"))
    assert billed(cluster, hedges[0]) == billed(cluster, others[0]) == (160, 303)


@pytest.mark.parametrize("is_exact", [True, False])
@pytest.mark.parametrize("cached", [0, 4])
def test_rows_that_were_lost_with_their_host_are_not_billed_as_cached(cached, is_exact):
    """The prompt has 8 tokens, and a standby went on from position 20."""
    books = Books(InMemory())
    books.report("h6", part("solo", 0, (1, 2, 20, 30, NOW)))
    books.deliver(replace(word(0, (cached,)), sending=Sending.FIRST, is_exact=is_exact))
    books.checkpoint(1)
    assert bill(books) == (cached, 10, 0)


def test_an_exact_count_stays_though_a_part_of_its_prompt_is_in_no_log(books):
    books.report("h6", part("solo", 0, (1, 2, 6, 10, NOW)))
    books.deliver(replace(word(0, (2,)), sending=Sending.FIRST, is_exact=True))
    books.checkpoint(1)
    assert bill(books) == (2, 4, 0)
