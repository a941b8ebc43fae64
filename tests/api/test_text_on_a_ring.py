"""What the official clients get from a scripted model on real processes."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import anthropic
import httpx
import openai
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.proof.plans import ring
from tests.api.turns import HI, PLACE, calling, result, say, scripted, tools

CALL = '<tool_call>{"name": "f", "arguments": {}}</tool_call>'
TAGGED = "<tool_call>", '\n{"name": "f", "arguments": {"city": "Rome"}}', "</tool_call>"
SCRIPTS = [
    ["<args>", '<tool_call>{"name": "f", "args": {"city": "Oslo"}}</tool_call>'],
    ["<quotes>", '<tool_call>{"name": "f", "arguments": ', "{'city': 'Oslo'}", "}</tool_call>"],
    ["<advice>", CALL + "\n", '{"name": "f", "advice": "never"}'],
    ["<late>", "Well.", "<think>", "I could@", CALL, " No.", "</think>", "I will", " not."],
    ["<unsure>", "Well:", "<think>", "I could@", CALL, " No.", "</think>", "I will", " not."],
    ["<first>", "<think>", "I could@", CALL, " No.", "</think>", "I will", " not."],
    ["<json>", '{"city": "Lund",', "\n\n", ' "unit": "°C"}'],
    ["<json>", '{"city": "Lund",', "\n\n", ' "unit": "°C"}'],
    ["<json>", '{"city": "Lund",', ' "unit": "°C"}'],
    ["<tags>", *TAGGED],
    ["<draft>", "So:<think>", *TAGGED],
    ["<both>", "<think>Hm.", " So.</think>", "Well,", CALL.replace("{}", '{"city": "Rome"}')],
    ["<mention>", "I will look for <think> tags.", CALL.replace("{}", '{"city": "Bern"}')],
]
SCHEMA = {"type": "json_schema", "json_schema": {"name": "place", "schema": PLACE}}


@pytest.fixture(scope="module")
def gateway(module_cluster):
    folder = module_cluster.root / "scripted"
    scripted(folder, *SCRIPTS)
    module_cluster.up(module_cluster.plan(ring("r", "h1", 3), model=folder))
    return module_cluster.gateways[0]


@pytest.fixture
def ask(gateway):
    def ask(cue, messages=HI, **body):
        body |= {"chat_template_kwargs": {"cue": cue}, "temperature": 0, "max_tokens": 30}
        return client.chat.completions.create(
            model="m", messages=messages, extra_body=body
        ).choices[0]

    with openai.OpenAI(base_url=f"{gateway}/v1", api_key="none", max_retries=0) as client:
        yield ask


def tokens(gateway, **body):
    return httpx.post(f"{gateway}/tokenize", json=body, timeout=None).json()["tokens"]


def test_results_go_to_their_calls_in_whatever_order_they_come(gateway):
    def shown(*results):
        return tokens(gateway, messages=[*HI, calling("a", "b"), *results], tools=tools())

    late = shown(result("b", "900"), result("a", "5"))
    assert late == shown(result("a", "5"), result("b", "900"))
    assert late != shown(result("a", "900"), result("b", "5"))


def test_a_call_with_misnamed_arguments_is_text(ask):
    found = ask("<args>", tools=tools())
    assert (found.message.content, found.message.tool_calls) == (SCRIPTS[0][1], None)
    assert found.finish_reason == "length"


def test_json_after_a_call_is_text(ask):
    said = ask("<advice>", tools=tools()).message
    assert (said.content, len(said.tool_calls)) == (SCRIPTS[2][2], 1)


@pytest.mark.parametrize("strict", [False, True])
def test_a_draft_in_late_or_continued_thinking_is_not_made(ask, strict):
    said = ask("<late>", tools=tools(strict=strict)).message
    assert (said.content, said.tool_calls) == ("".join(SCRIPTS[3][1:]), None)
    chat = [*HI, say("assistant", "<think>I could@")]
    said = ask("<first>", chat, tools=tools(strict=strict), continue_final_message=True).message
    assert (said.reasoning, said.content, said.tool_calls) == (CALL + " No.", "I will not.", None)
    chat = [*HI, say("assistant", "Well.<think>I could@")]
    said = ask("<late>", chat, tools=tools(strict=strict), continue_final_message=True).message
    assert (said.content, said.tool_calls) == (CALL + " No.</think>I will not.", None)


def test_json_under_a_schema_cannot_be_continued(ask):
    chat = [*HI, say("assistant", "{")]
    with pytest.raises(openai.BadRequestError, match="continue_final_message"):
        ask("<json>", chat, response_format=SCHEMA, continue_final_message=True)


def test_a_stop_token_does_not_cut_json(ask, gateway):
    found = ask("<json>", response_format=SCHEMA, stop_token_ids=tokens(gateway, prompt="\n\n"))
    assert json.loads(found.message.content) == {"city": "Lund", "unit": "°C"}


def test_a_stop_token_that_a_schema_needs_gets_400(ask, gateway):
    seven = {"type": "json_schema", "json_schema": {"name": "seven", "schema": {"const": 7}}}
    with pytest.raises(openai.BadRequestError, match="allow no token") as caught:
        ask("<json>", response_format=seven, stop_token_ids=tokens(gateway, prompt="7"))
    assert caught.value.param == "stop_token_ids"


@pytest.mark.parametrize("strict", [False, True])
def test_a_call_s_closing_tag_may_be_a_stop_token(ask, gateway, strict):
    stop = tokens(gateway, prompt="</tool_call>")
    found = ask("<tags>", tools=tools(strict=strict), stop_token_ids=stop, logprobs=True)
    assert found.finish_reason == "tool_calls"
    assert len(found.logprobs.content) == 2


def test_a_result_waits_for_an_earlier_call_s_across_other_messages(gateway):
    def shown(*rest):
        return tokens(gateway, messages=[*HI, calling("a", "b"), *rest], tools=tools())

    a, b, note = result("a", "5"), result("b", "900"), say("user", "In euros.")
    assert shown(b, note, a) == shown(note, a, b)


@pytest.mark.parametrize("cue", ["<unsure>", "<mention>"])
def test_a_stop_string_that_discards_a_waiting_call_says_so(ask, cue):
    found = ask(cue, tools=tools(), stop="</tool_call>")
    assert (found.finish_reason, found.message.tool_calls) == ("length", None)


@pytest.mark.parametrize("strict", [False, True])
def test_a_stop_token_makes_no_call_of_a_draft(ask, gateway, strict):
    stop = tokens(gateway, prompt="</tool_call>")
    found = ask("<draft>", tools=tools(strict=strict), stop_token_ids=stop)
    assert (found.finish_reason, found.message.tool_calls) == ("length", None)
    assert "Rome" in found.message.content


@pytest.mark.parametrize("n", [1, 2])
def test_log_probabilities_spell_nothing_that_is_withheld(ask, gateway, n):
    for stop in ({"stop": " not"}, {"stop_token_ids": tokens(gateway, prompt=" not.")}):
        found = ask("<first>", logprobs=True, include_reasoning=False, n=n, **stop)
        assert [entry.token for entry in found.logprobs.content] == ["I will"]


def test_a_malformed_call_comes_whole_through_anthropic_s_stream(gateway):
    more = {"chat_template_kwargs": {"cue": "<quotes>"}, "temperature": 0}
    body = {"messages": HI, "tools": [{"name": "f", "input_schema": PLACE}], "extra_body": more}
    with (
        anthropic.Anthropic(base_url=gateway, api_key="none", max_retries=0) as client,
        client.messages.stream(model="m", max_tokens=30, **body) as stream,
    ):
        said = stream.get_final_message()
    assert said.content[0].input == {"invalid_json": "{'city': 'Oslo'}"}
    assert said.stop_reason == "max_tokens"


def test_a_missing_field_is_named(gateway):
    reply = httpx.post(f"{gateway}/detokenize", json={}, timeout=None)
    assert (reply.status_code, reply.json()["error"]["param"]) == (400, "tokens")


def test_openai_s_stream_helper_counts_each_log_probability_once(gateway):
    body = {"model": "m", "messages": HI, "n": 2, "logprobs": True, "temperature": 0}
    body["extra_body"] = {"chat_template_kwargs": {"cue": "<late>"}}
    with openai.OpenAI(base_url=f"{gateway}/v1", api_key="none", max_retries=0) as client:
        whole = client.chat.completions.create(**body)
        with client.chat.completions.stream(**body) as stream:
            streamed = stream.get_final_completion()
    for one, other in zip(whole.choices, streamed.choices, strict=True):
        assert [e.token for e in one.logprobs.content] == [e.token for e in other.logprobs.content]


STREAM = """
import OpenAI from "openai";
const client = new OpenAI({ baseURL: process.argv[1], apiKey: "none" });
const stream = client.chat.completions.stream(JSON.parse(process.argv[2]));
"""
GATHER = "process.stdout.write((await stream.finalMessage()).reasoning_content);"
RELAY = """
import { ChatCompletionStream } from "openai/lib/ChatCompletionStream";
const relayed = ChatCompletionStream.fromReadableStream(stream.toReadableStream());
process.stdout.write(await relayed.finalContent());
"""


def from_node_s_helper(gateway, script, **more):
    if not (shutil.which("node") and Path(sys.prefix, "node_modules/openai").exists()):
        pytest.skip("needs Node.js and its openai package")
    body = {"model": "m", "messages": HI, "temperature": 0}
    body |= {"chat_template_kwargs": {"cue": "<first>"}} | more
    argv = ["node", "--input-type=module", "-e", STREAM + script, f"{gateway}/v1", json.dumps(body)]
    return subprocess.check_output(argv, cwd=sys.prefix, text=True)


def test_the_stream_helper_for_node_gathers_all_the_thinking(gateway):
    assert from_node_s_helper(gateway, GATHER) == f"I could@{CALL} No."


@pytest.mark.parametrize(
    "more",
    [
        {"logprobs": True, "n": 2},
        {"include_reasoning": False},
        {"max_tokens": 3},
        {"tools": tools(), "chat_template_kwargs": {"cue": "<both>"}},
    ],
)
def test_the_stream_helper_for_node_gathers_the_whole_answer_and_its_ids(gateway, more):
    def gist(choice):
        said = choice["message"]
        calls = [call["function"] for call in said.get("tool_calls", ())]
        texts = said["content"] or "", said.get("reasoning"), said.get("reasoning_content")
        return *texts, calls, choice["token_ids"], choice["logprobs"], choice["finish_reason"]

    more = {"chat_template_kwargs": {"cue": "<first>"}, "return_token_ids": True} | more
    script = "console.log(JSON.stringify(await stream.finalChatCompletion()));"
    gathered = json.loads(from_node_s_helper(gateway, script, **more))
    body = {"messages": HI, "temperature": 0} | more
    whole = httpx.post(f"{gateway}/v1/chat/completions", json=body, timeout=None).json()
    assert list(map(gist, gathered["choices"])) == list(map(gist, whole["choices"]))


@pytest.mark.parametrize("logprobs", [False, True])
def test_the_stream_helper_for_python_keeps_no_ids_that_pass_for_the_answer_s(gateway, logprobs):
    body = {"model": "m", "messages": HI, "temperature": 0, "logprobs": logprobs}
    body["extra_body"] = {"return_token_ids": True, "chat_template_kwargs": {"cue": "<first>"}}
    with openai.OpenAI(base_url=f"{gateway}/v1", api_key="none", max_retries=0) as client:
        [whole] = client.chat.completions.create(**body).choices
        with client.chat.completions.stream(**body) as stream:
            choices = [event.chunk.choices[0] for event in stream if event.type == "chunk"]
            assert not hasattr(stream.get_final_completion().choices[0], "token_ids")
    assert [token for each in choices[1:] for token in each.token_ids] == whole.token_ids


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("more", [{"include_reasoning": False}, {"stop": [" No.</think>I"]}])
def test_every_token_id_has_its_log_probability(gateway, stream, more):
    def ask(**body):
        body |= {"messages": HI, "temperature": 0, "logprobs": True, "return_token_ids": True}
        body["chat_template_kwargs"] = {"cue": "<first>"}
        text = httpx.post(f"{gateway}/v1/chat/completions", json=body, timeout=None).text
        for part in re.findall(r"(?m)^(?:data: )?(\{.*)$", text):
            [choice] = json.loads(part)["choices"]
            yield from zip(choice["token_ids"], choice["logprobs"]["content"], strict=True)

    pairs, plain = list(ask(stream=stream, **more)), list(ask())
    assert len(pairs) > 5 and pairs == plain[: len(pairs)]


@pytest.mark.parametrize(
    ("asked", "openai_s", "anthropic_s"),
    [(None, None, None), ("flex", "flex", "batch"), ("priority", "default", "standard")],
)
def test_an_answer_states_its_tier_if_the_request_names_one(gateway, asked, openai_s, anthropic_s):
    def post(path, **body):
        body["service_tier"] = asked
        return httpx.post(f"{gateway}/v1/{path}", json=body, timeout=None).json()

    assert post("chat/completions", messages=HI, max_tokens=1).get("service_tier") == openai_s
    assert post("responses", input="Hi", max_output_tokens=1).get("service_tier") == openai_s
    assert post("messages", messages=HI, max_tokens=1)["usage"].get("service_tier") == anthropic_s


def test_flex_work_that_can_never_fit_gets_a_400(gateway):
    body = {"prompt": [[7] * 4000] * 128, "echo": True, "max_tokens": 0, "logprobs": 1}
    body["service_tier"] = "flex"
    answer = httpx.post(f"{gateway}/v1/completions", json=body, timeout=None)
    assert (answer.status_code, answer.json()["error"]["param"]) == (400, "service_tier")


def test_a_stream_that_node_s_helper_passes_on_has_its_text_once(gateway):
    assert from_node_s_helper(gateway, RELAY) == "I will not."


def test_thinking_goes_on_from_the_block_in_which_it_was_cut(gateway):
    begun = {"role": "assistant", "content": [{"type": "thinking", "thinking": "I could@"}]}
    body = {"messages": [*HI, begun], "max_tokens": 30, "temperature": 0}
    body["thinking"] = {"type": "adaptive"}
    blocks = httpx.post(f"{gateway}/v1/messages", json=body, timeout=None).json()["content"]
    found = [(block["type"], block[block["type"]]) for block in blocks]
    assert found == [("thinking", f"{CALL} No."), ("text", "I will not.")]


def test_a_call_with_no_opening_marker_is_said_to_be_malformed(cluster):
    half, folder = CALL.removeprefix("<tool_call>"), cluster.root / "halves"
    scripted(folder, ["<one>", half + CALL], ["<two>", CALL + half])
    cluster.up(cluster.plan(ring("r", "h1", 3), model=folder))
    for cue in ("<one>", "<two>"):
        body = {"messages": HI, "tools": tools(), "temperature": 0}
        body["chat_template_kwargs"] = {"cue": cue}
        answer = httpx.post(f"{cluster.gateways[0]}/v1/chat/completions", json=body, timeout=None)
        [found] = answer.json()["choices"]
        assert (found["finish_reason"], len(found["message"]["tool_calls"])) == ("length", 1)


@pytest.mark.parametrize("cut", ["<tool_", "<tool_call>"])
def test_a_call_whose_marker_is_in_the_continued_message_is_not_malformed(cluster, cut):
    folder, rest = cluster.root / "rest", CALL.removeprefix(cut)
    scripted(folder, [cut, rest])
    cluster.up(cluster.plan(ring("r", "h1", 3), model=folder))
    body = {"messages": [*HI, {"role": "assistant", "content": cut}], "tools": tools()}
    body |= {"continue_final_message": True, "temperature": 0}
    answer = httpx.post(f"{cluster.gateways[0]}/v1/chat/completions", json=body, timeout=None)
    [found] = answer.json()["choices"]
    assert (found["finish_reason"], found["message"]["content"]) == ("stop", rest)


def test_a_later_call_does_not_pass_for_all_calls_if_the_first_was_continued(cluster):
    folder, cut = cluster.root / "rest", "<tool_call>"
    scripted(folder, [cut, CALL.removeprefix(cut), f"\n{CALL}"])
    cluster.up(cluster.plan(ring("r", "h1", 3), model=folder))
    body = {"messages": [*HI, {"role": "assistant", "content": cut}], "tools": tools()}
    body |= {"continue_final_message": True, "temperature": 0}
    answer = httpx.post(f"{cluster.gateways[0]}/v1/chat/completions", json=body, timeout=None)
    [found] = answer.json()["choices"]
    assert (found["finish_reason"], len(found["message"]["tool_calls"])) == ("length", 1)


def test_a_block_of_thinking_hides_no_answer_if_no_thinking_is_asked_for(gateway):
    def answer(**more):
        body = {"messages": [*HI, begun], "max_tokens": 30, "temperature": 0, **more}
        return httpx.post(f"{gateway}/v1/messages", json=body, timeout=None).json()["content"]

    begun = {"role": "assistant", "content": [{"type": "thinking", "thinking": "I will"}]}
    assert answer() == answer(thinking={"type": "disabled"}) != [{"type": "text", "text": ""}]
