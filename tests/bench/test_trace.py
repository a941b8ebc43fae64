"""A trace's times, lengths and shared prefixes reach the traffic."""

import itertools
import json

import pytest

from ringserve.proof.bench.trace import TraceTraffic
from ringserve.proof.bench.traffic import count_tokens
from ringserve.system.errors import RingserveError

AZURE = """TIMESTAMP,ContextTokens,GeneratedTokens
2023-11-16 18:17:03.9799600,4808,10
2023-11-16 18:17:04.9799600,3180,8
2023-11-16 18:17:07.9799600,110,42
"""


def trace(tmp_path, text, encoding="utf-8"):
    (tmp_path / "trace").write_bytes(text.encode(encoding))
    return TraceTraffic(1, tmp_path / "trace")


def mooncake(tmp_path, *entries):
    names = ("timestamp", "input_length", "output_length", "hash_ids")
    lines = (json.dumps(dict(zip(names, entry, strict=True))) for entry in entries)
    return trace(tmp_path, "\n".join(lines))


def prompt(traffic, number):
    return traffic.conversation(number).turns[0].user


@pytest.mark.parametrize(("ending", "encoding"), [("\n", "utf-8"), ("\r\n", "utf-8-sig")])
def test_a_table_is_replayed_at_the_chosen_rate_and_then_again(tmp_path, ending, encoding):
    traffic = trace(tmp_path, AZURE.replace("\n", ending), encoding)
    assert traffic.tokens_per_s == pytest.approx(10)
    assert list(itertools.islice(traffic.arrivals(20), 4)) == pytest.approx([0, 0.5, 2, 3])
    sizes = [count_tokens([{"content": prompt(traffic, number)}]) for number in range(4)]
    assert sizes == [4808, 3180, 110, 4808]
    assert len({prompt(traffic, number)[:13] for number in range(4)}) == 4


def test_prompts_share_exactly_their_common_blocks(tmp_path):
    traffic = mooncake(tmp_path, (0, 1500, 5, [0, 1, 2]), (3000, 1400, 5, [0, 1, 3]))
    pairs = zip(prompt(traffic, 0).split(), prompt(traffic, 1).split(), strict=False)
    assert len(list(itertools.takewhile(lambda pair: pair[0] == pair[1], pairs))) == 1024


def test_a_coarse_clock_is_spread_and_a_long_prompt_fits_the_context(tmp_path):
    traffic = mooncake(tmp_path, *[(0, 90_000, 768, [])] * 3, (3000, 9, 1, [1]))
    arrivals = traffic.arrivals(traffic.tokens_per_s)
    assert list(itertools.islice(arrivals, 4)) == pytest.approx([0, 1, 2, 3])
    assert count_tokens([{"content": prompt(traffic, 0)}]) == 32_000


@pytest.mark.parametrize("text", ["", "a,b\n1,2\n", '{"timestamp": 0}', AZURE + "soon,1,1\n"])
def test_another_file_is_refused_by_name(tmp_path, text):
    with pytest.raises(RingserveError, match="trace"):
        trace(tmp_path, text)
