"""`n` above 1 and lists of prompts, from a request's body to its answer and its bill."""

from random import Random

import pytest

from ringserve.proof.oracle import bodies_alone
from ringserve.rows import BLOCK_ROWS
from tests.choices.joined import Joined, added_up

STORY = "Once upon a time there was a ring of hosts, and each host had two stages. "
CHAT = {"messages": [{"role": "user", "content": STORY}]}
STREAM = {"stream": True, "stream_options": {"include_usage": True}}
UNEVEN = {"seed": 5, "max_tokens": 30, "stop": list("abcdefgh"), "presence_penalty": 1}
LONG = {"prompt": STORY, "seed": 1, "max_tokens": 40, "ignore_eos": True}


@pytest.fixture
def ring(tiny, tmp_path):
    return Joined(tiny, tmp_path)


def assert_exact_bill(ring, answer):
    usage, told = ring.usage(), answer["usage"]
    tokens = told["prompt_tokens"], told["completion_tokens"]
    cached = told["prompt_tokens_details"]["cached_tokens"]
    assert (usage["prompt_tokens"], usage["completion_tokens"]) == tokens
    assert (usage["cached_tokens"], usage["completed"]) == (cached, 1)
    # The ring has had no other request, so any cached rows are those of an earlier attempt.
    assert usage["rows"] == sum(tokens) - len(answer["choices"])


@pytest.mark.parametrize(
    "body",
    [
        CHAT | {"n": 5, "logprobs": True, "top_logprobs": 2},
        {"prompt": STORY, "n": 128, "max_tokens": 2},
        {"prompt": STORY, "n": 3, "seed": 2**64 - 2},
        {"prompt": [STORY, "x", "東京"], "n": 2, "logprobs": 1} | STREAM,
        {"prompt": [[1, 2, 3], "two", [4]]},
    ],
)
def test_each_choice_is_its_prompts_own_answer_with_the_seed_plus_its_place(ring, body):
    body = UNEVEN | body
    alone = [ring.expected(each) for each in bodies_alone(body)]
    answer = ring.whole(body)
    assert answer["choices"] == [each["choices"][0] | {"index": i} for i, each in enumerate(alone)]
    assert answer["choices"] == ring.expected(body)["choices"]
    for name, times in ("prompt_tokens", body.get("n", 1)), ("completion_tokens", 1):
        assert answer["usage"][name] * times == sum(each["usage"][name] for each in alone)
    assert_exact_bill(ring, answer)


def test_the_choices_share_one_prefill_but_for_its_last_block(ring):
    assert_exact_bill(ring, ring.whole(LONG | {"prompt": "x" * (20 * BLOCK_ROWS + 3), "n": 8}))
    assert ring.usage()["repeated_rows"] == 7 * 3


def test_a_list_is_told_the_cached_tokens_of_all_its_prompts(ring):
    prompts = ["a" * 40, "b" * 1500, "c" * 70]
    ring.whole({"prompt": prompts[::2], "max_tokens": 1})
    usage = ring.whole({"prompt": prompts, "max_tokens": 1} | STREAM)["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] == 32 + 64


@pytest.mark.parametrize("seed", range(6))
def test_losses_replays_and_a_full_cache_change_neither_the_answer_nor_the_bill(
    tiny, tmp_path, seed
):
    ring, random = Joined(tiny, tmp_path, cache_rows=[192, 8192][seed % 2]), Random(seed)
    body = UNEVEN | STREAM | {"prompt": [STORY, STORY[::-1], "x"], "n": 3, "seed": seed}
    call = ring.post(body)
    for _ in range(2):  # In the small cache, the first losses may all come before the first entry.
        for _ in range(8):
            ring.run(random.uniform(0.1, 0.3))
            random.choice([ring.break_link, ring.lose_sessions])() if ring.head.epoch else None
        while not call.events:
            ring.run(0.01)
        ring.lose_sessions()  # So one loss comes in mid-answer, whatever the schedule.
    ring.run_dry()
    assert any(each.generated for each in ring.opens)
    assert call.answer["choices"] == ring.expected(body)["choices"]
    assert_exact_bill(ring, call.answer)


def test_a_stop_string_that_a_replay_divides_ends_only_its_own_choice(ring):
    body = LONG | STREAM | {"n": 4, "logit_bias": {"64": 100, "65": 100}}
    body |= {"stop": ["abb", "baa"], "temperature": 2}
    call = ring.post(body)
    while ring.running:
        ring.run(0.12)
        ring.lose_sessions()
    choices = call.answer["choices"]
    assert choices == ring.expected(body)["choices"]
    assert len({len(each["text"]) for each in choices if each["finish_reason"] == "stop"}) > 1


def test_another_gateway_takes_all_the_choices_over_and_no_row_runs_again(ring):
    first = ring.post(body := LONG | STREAM | {"n": 3})
    while len(first.events) < 10:
        ring.run(0.01)
    ring.lose_gateway()
    ring.run(0.1)
    second = ring.post(body, first.events[-1][0])
    ring.run_dry()
    answer = added_up(first.events + second.events)
    assert answer["choices"] == ring.expected(body)["choices"] and len(ring.opens) == 1
    assert_exact_bill(ring, answer)


@pytest.mark.parametrize("is_replayed", [False, True])
def test_a_resumed_list_keeps_each_prompt_s_cached_count(ring, is_replayed):
    ring.whole(LONG)
    first = ring.post(body := LONG | STREAM | {"prompt": [STORY + "One", STORY + "Two"]})
    while len(first.events) < 10:
        ring.run(0.01)
    (sent,) = ring.gateway.answers.deliveries()
    assert all(sent.cached_by_choice)
    if is_replayed:
        ring.lose_sessions()
        ring.run(0.01)
    ring.lose_gateway()
    opens = len(ring.opens)
    ring.post(body, first.events[-1][0])
    ring.run_dry()
    assert ring.deliveries[-1].cached_by_choice == sent.cached_by_choice
    assert len(ring.opens) == opens


@pytest.mark.parametrize("more", [{}, {"logprobs": 1}, {"logprobs": 0, "max_tokens": 0}])
def test_a_stream_resumes_after_any_of_its_events(ring, more):
    body = LONG | STREAM | {"prompt": ["one", "two"], "n": 2, "max_tokens": 3, "echo": True} | more
    first = ring.post(body)
    ring.run_dry()
    for had, (event_id, _) in enumerate(first.events[:-1], 1):
        rest = ring.post(body, event_id)
        ring.run_dry()
        assert added_up(first.events[:had] + rest.events) == first.answer
    assert first.answer["choices"] == ring.expected(body)["choices"]


def test_a_client_that_leaves_stops_every_choice_and_pays_for_what_it_got(ring):
    call = ring.post(LONG | STREAM | {"n": 4, "logprobs": 0}, room=10)
    while call.writable:
        ring.run(0.01)
    ring.hang_up(call)
    assert not ring.head.work.sessions
    usage = ring.usage()
    assert (usage["cancelled"], usage["completion_tokens"]) == (1, len(call.events))


@pytest.mark.parametrize("room", [1, 2, 3])
def test_a_cut_body_is_billed_for_the_choices_text_that_it_holds(ring, room):
    call = ring.post(LONG | {"n": 12, "max_tokens": 90, "logit_bias": {"2": 100}}, room=room)
    ring.run_dry()
    ring.hang_up(call)
    assert 90 < ring.usage()["completion_tokens"] == call.data.count(b"#") < 12 * 90


def test_every_choice_counts_towards_its_tenants_sessions_from_the_start(ring):
    first = ring.post(LONG | {"prompt": [STORY, "x"], "n": 2}, sessions=5)
    assert ring.post(LONG | {"n": 2}, sessions=5).error.code == "overloaded"
    never = ring.post(LONG | {"n": 6}, sessions=5).error
    assert (never.status, never.param) == (400, "n")
    calls = [first, ring.post(LONG, sessions=5), ring.post(LONG | {"n": 9}, tenant="other")]
    ring.run_dry()
    assert [len(call.answer["choices"]) for call in calls] == [4, 1, 9]


def test_a_list_counts_towards_its_tenants_cache_rows_as_its_prompts_would_one_by_one(ring):
    def post(*lengths):
        return ring.post({"prompt": ["a" * n for n in lengths], "max_tokens": 2}, cache_rows=200)

    never = post(100, 100, 100).error
    assert never.status == 400 and "cache_rows is 200" in str(never)
    first = post(60, 60)
    not_now = post(40, 40, 40).error
    assert not_now and not_now.code == "overloaded"
    second = post(300, 40)
    ring.run_dry()
    again = post(40, 40, 40)
    ring.run_dry()
    assert [len(call.answer["choices"]) for call in (first, second, again)] == [2, 2, 3]


def test_an_idle_ring_takes_a_list_that_is_far_longer_than_its_queue(tiny, tmp_path):
    ring = Joined(tiny, tmp_path, row_s=0.02, queue_s=1, cache_rows=512)
    answer = ring.whole({"prompt": [[at] * 100 for at in range(40)], "max_tokens": 1})
    assert len(answer["choices"]) == 40 and ring.now > 100 + ring.limits.longest_wait_s


def test_a_choice_that_outgrows_the_cache_ends_the_request(tiny, tmp_path):
    ring = Joined(tiny, tmp_path, cache_rows=96)
    call = ring.post(LONG | {"prompt": ["x", STORY]})
    ring.run_dry()
    assert call.error.code == "context_length_exceeded" and not ring.head.work.sessions


def test_each_choice_has_its_own_thinking_and_its_own_ids_for_calls(tmp_path):
    call = '\n{"name": "f", "arguments": {}}\n'
    script = ["<asked>", "<think>", "Hm.", "</think>", "<tool_call>", call, "</tool_call>"]
    folder = pytest.importorskip("tests.backends.models").scripted_model(tmp_path / "m", [script])
    ring = Joined(folder, tmp_path)
    body = CHAT | {"n": 2, "seed": 1, "tools": [{"type": "function", "function": {"name": "f"}}]}
    said = [choice["message"] for choice in ring.whole(body)["choices"]]
    assert said == [ring.expected(each)["choices"][0]["message"] for each in bodies_alone(body)]
    assert [each["reasoning"] for each in said] == ["Hm.", "Hm."]
    assert said[0]["tool_calls"][0]["id"] != said[1]["tool_calls"][0]["id"]
