"""The generated traffic matches its specification."""

import itertools
import math
from collections import Counter
from statistics import fmean, median, stdev

import pytest

from ringserve.backends.reference import Reference
from ringserve.backends.stand_in import write_model
from ringserve.head.schedule.mixes import MIXES
from ringserve.proof.bench.traffic import Agent, ChatTraffic, count_tokens, unique_turns


def length(text):
    return len(text.split())


def arrivals_until(seconds, rate, mix="chat"):
    arrivals = ChatTraffic(1, MIXES[mix]).arrivals(rate)
    return list(itertools.takewhile(lambda at: at < seconds, arrivals))


@pytest.fixture(scope="module")
def conversations():
    traffic = ChatTraffic(1)
    return [traffic.conversation(number) for number in range(20_000)]


def test_lengths_and_pauses_are_the_specified_log_normals(conversations):
    turns = [turn for conversation in conversations for turn in conversation.turns]
    for values, middle, sigma, most in (
        ([length(turn.user) for turn in turns], 200, 1.1, 4000),
        ([turn.answer_tokens for turn in turns], 130, 0.8, 800),
        ([turn.pause_s for turn in turns if turn.pause_s], 5, 0.8, 60),
    ):
        assert median(values) == pytest.approx(middle, rel=0.03)
        assert stdev(map(math.log, values)) == pytest.approx(sigma, rel=0.03)
        assert max(values) == most
    assert len(turns) / len(conversations) == pytest.approx(1.7, rel=0.02)


def test_the_kth_system_prompt_is_used_in_proportion_to_one_over_k(conversations):
    uses = Counter(conversation.system for conversation in conversations)
    assert len(uses) == 200
    assert median(map(length, uses)) == pytest.approx(150, rel=0.15)
    harmonic = sum(1 / k for k in range(1, 201))
    for k, (_, count) in enumerate(uses.most_common(4), 1):
        assert count / len(conversations) == pytest.approx(1 / k / harmonic, rel=0.1)


def test_an_output_token_comes_with_five_prompt_tokens_of_which_58_percent_are_reusable(
    conversations,
):
    prompts = reusable = answers = 0
    for conversation in conversations:
        history = length(conversation.system)
        for turn in conversation.turns:
            reusable += history
            prompts += history + length(turn.user)
            answers += turn.answer_tokens
            history += length(turn.user) + turn.answer_tokens
    assert prompts / answers == pytest.approx(5, rel=0.1)
    assert reusable / prompts == pytest.approx(0.58, abs=0.03)


@pytest.mark.parametrize("mix", ["chat", "bursts"])
def test_the_offered_load_is_the_rate_asked_for(conversations, mix):
    tokens = fmean(sum(turn.answer_tokens for turn in c.turns) for c in conversations)
    assert len(arrivals_until(3000, 4000, mix)) * tokens / 3000 == pytest.approx(4000, rel=0.03)


def test_arrivals_are_poisson():
    gaps = [b - a for a, b in itertools.pairwise(arrivals_until(3000, 4000))]
    assert stdev(gaps) == pytest.approx(fmean(gaps), rel=0.03)


def test_a_burst_is_1_8_times_the_mean():
    arrivals = arrivals_until(3000, 4000, "bursts")
    assert 6 * fmean(at % 60 >= 50 for at in arrivals) == pytest.approx(1.8, rel=0.05)


def test_the_seed_alone_decides_the_traffic():
    assert ChatTraffic(1).conversation(7) == ChatTraffic(1).conversation(7)
    assert ChatTraffic(1).conversation(7) != ChatTraffic(2).conversation(7)


def test_token_counts_are_the_tokenizers_and_long_prompts_fit_the_context(tmp_path):
    write_model(tmp_path, layers=1, seed=1)
    tokenizer, traffic, sizes = Reference(tmp_path).tokenizer, ChatTraffic(1, MIXES["long"]), []
    for conversation in map(traffic.conversation, range(1000)):
        history = [{"role": "system", "content": conversation.system}]
        for number, turn in enumerate(conversation.turns):
            history.append({"role": "user", "content": turn.user})
            sizes.append(len(tokenizer.chat([(m["role"], m["content"]) for m in history])))
            assert count_tokens(history) == sizes[-1] <= 32_768 - turn.answer_tokens
            history.append({"role": "assistant", "content": " bababa" * number})
    assert max(sizes) == 32_000


def test_closed_loops_ask_unique_prompts_within_half_of_the_given_lengths():
    turns = [
        t for loop in range(20) for t in itertools.islice(unique_turns(1, loop, 256, 64), 1, 99)
    ]
    prompts = [count_tokens([{"content": turn.user}]) for turn in turns]
    answers = [turn.answer_tokens for turn in turns]
    assert (min(prompts), max(prompts), min(answers), max(answers)) == (128, 384, 32, 96)
    assert fmean(prompts) == pytest.approx(256, rel=0.02)
    assert len({turn.user[:13] for turn in turns}) == len(turns)


def test_agents_have_the_stated_lengths_and_pauses_and_start_again_when_full():
    agents = [Agent(1, number) for number in range(200)]
    firsts = [length(each.system) + length(each.first.user) for each in agents]
    assert median(firsts) == pytest.approx(27_000, rel=0.1)
    assert max(firsts) <= 100_000
    assert len({each.system for each in agents}) == 4
    turns = [agents[0].next_turn() for _ in range(3000)]
    assert median(length(turn.user) for turn in turns) == pytest.approx(600, rel=0.1)
    assert median(turn.answer_tokens for turn in turns) == pytest.approx(60, rel=0.1)
    assert fmean(turn.pause_s for turn in turns) == pytest.approx(28, rel=0.15)
    context = firsts[0]
    for turn in turns:
        assert turn.restarts == (context > 110_000)
        context = (4000 if turn.restarts else context) + length(turn.user)
        assert context == 8000 or not turn.restarts
        context += turn.answer_tokens + 2
