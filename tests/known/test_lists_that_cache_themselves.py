"""A request's cached tokens are those that other requests had computed."""

from tests.choices.conftest import tiny  # noqa: F401
from tests.choices.joined import Joined
from tests.known.marks import known


@known("a list's later prompts find the blocks of its earlier ones")
def test_a_ring_s_first_request_has_no_cached_tokens_though_its_prompts_begin_alike(
    tiny,  # noqa: F811
    tmp_path,
):
    body = {"prompt": ["a" * 1000 + end for end in "bcdefghi"], "max_tokens": 1, "seed": 1}
    usage = Joined(tiny, tmp_path).whole(body)["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] == 0
