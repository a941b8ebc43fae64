"""A request to `/v1/responses` or `/v1/messages` is the chat that says the same, or is refused."""

import json

import pytest

from ringserve.backends.stand_in.tokens import StandInTokenizer
from ringserve.cli.reference import answer
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import tokenize
from ringserve.gateway.api.tokenize import JOBS
from ringserve.gateway.conversation import answer_key, recognise
from tests.api.bodies import BODIES, CHAT, ONLY_F, TOOL, said, text
from tests.api.turns import scripted
from tests.backends.models import CALLING_TEMPLATES

SETTINGS = {"model": "m", "temperature": 0.5, "top_p": 0.9, "top_k": 3, "seed": 7, "stream": True}
SMALLEST = {
    "responses": {"input": "Hi"},
    "messages": {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 9},
}


def read(api, **body):
    return APIS[api].parse(json.dumps(SMALLEST.get(api, {}) | body).encode())


@pytest.mark.parametrize("api", BODIES)
def test_one_conversation_is_the_same_request_in_each_api(api):
    chat, other = read("chat", **CHAT, **SETTINGS), read(api, **BODIES[api], **SETTINGS)
    different = {n for n in chat.__struct_fields__ if getattr(chat, n) != getattr(other, n)}
    assert different == {"translation", "extras_hash"}
    assert recognise("t", other) == recognise("t", chat)
    assert recognise("t", other).last_answer == answer_key("t", (), "", "a")


@pytest.mark.parametrize("api", BODIES)
def test_a_resend_cannot_change_its_api_or_its_labels(api):
    asks = [read("chat", **CHAT), *(read(api, **BODIES[api], metadata={"a": n}) for n in "12")]
    assert asks[0].input_hash("t") != asks[1].input_hash("t")
    assert len({ask.body_hash(ask.input_hash("t")) for ask in asks}) == 3
    assert read(api, session_id="s").session == read("chat", **CHAT, session_id="s").session


@pytest.mark.parametrize(
    ("api", "choice", "names", "must_call"),
    [
        ("responses", "none", "", False),
        ("responses", "required", "fg", True),
        ("responses", ONLY_F, "f", True),
        ("responses", {"type": "allowed_tools", "mode": "auto", "tools": [ONLY_F]}, "f", False),
        ("messages", {"type": "none"}, "", False),
        ("messages", {"type": "any"}, "fg", True),
        ("messages", {"type": "tool", "name": "g"}, "g", True),
    ],
)
def test_each_tool_choice_allows_what_it_names(api, choice, names, must_call):
    tool = BODIES[api]["tools"][0]
    allowed = read(api, tools=[tool, tool | {"name": "g"}], tool_choice=choice).extras.constraint
    assert ("".join(each.name for each in allowed.functions), allowed.must_call) == (
        names,
        must_call,
    )


def test_what_codex_sends_with_its_search_off_is_taken():
    agents = {"type": "namespace", "name": "agents", "description": "Helpers.", "tools": [ONLY_F]}
    ask = read(
        "responses",
        input=[
            said("developer", text("Sandboxed.", "input_text")) | {"type": "message"},
            {"type": "reasoning", "summary": [], "content": None, "encrypted_content": "x"},
            said("user", text("Hi", "input_text")),
        ],
        tools=[ONLY_F, agents],
        reasoning={"summary": "auto"},
        store=False,
        include=["reasoning.encrypted_content"],
        prompt_cache_key="thread",
        client_metadata={"thread_id": "thread"},
    )
    assert ask.messages == (("developer", "Sandboxed."), ("user", "Hi"))
    assert [each.name for each in ask.extras.constraint.functions] == ["f", "agents.f"]
    assert "Helpers." in ask.extras.chat.tools[1]["function"]["description"]


def test_what_claude_code_sends_by_default_is_taken_and_its_label_stays_out_of_the_prompt():
    cached = {"cache_control": {"type": "ephemeral"}}
    label = "x-anthropic-billing-header: cc_version=2; cch=fa690;"
    ask = read(
        "messages",
        system=[text(label), text("Be brief.") | cached, text(f"{label}\nMore")],
        messages=[said("user", text("Hi") | cached), said("system", text("A reminder."))],
        metadata={"user_id": "u"},
        thinking={"type": "enabled", "budget_tokens": 31_999},
        context_management={"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]},
        speed="standard",
    )
    assert [words for _, words in ask.messages] == [f"Be brief.{label}\nMore", "Hi", "A reminder."]


def test_a_message_has_thinking_only_if_it_asks_and_its_prompt_is_the_template_s(tmp_path):
    def send(model, **body):
        data = json.dumps(SMALLEST["messages"] | {"temperature": 0} | body).encode()
        kinds = [
            block["type"]
            for block in json.loads(answer(model, data, 99, "m", "messages"))["content"]
        ]
        ids = tokenize(APIS["messages"].parse(data), model.tokenizer)
        return model.tokenizer.decode(ids).rpartition("<:>")[2], kinds

    script = ["<:>", "<think>", "Hm.", "</think>", "12"]
    always = scripted(tmp_path / "always", script)
    assert send(always, thinking={"type": "adaptive"}) == ("", ["thinking", "text"])
    assert send(always, thinking={"type": "adaptive", "display": "omitted"}) == ("", ["text"])
    assert send(always) == ("", ["text"])
    assert send(always, thinking={"type": "disabled"}) == ("<think>\n\n</think>\n\n", ["text"])
    template = CALLING_TEMPLATES["hermes"] + "{{ '/off' if enable_thinking is false }}"
    assert send(scripted(tmp_path / "switch", script, template=template)) == ("/off", ["text"])


def test_a_last_message_of_the_assistant_is_continued(tmp_path):
    model = scripted(tmp_path, ["<:>"])
    ask = read("messages", messages=[said("user", text("Hi")), said("assistant", text("It is"))])
    assert model.tokenizer.decode(tokenize(ask, model.tokenizer)).endswith("assistant<:>It is")


@pytest.mark.parametrize("content", ["", [], [text("")], [text(""), text("")]])
def test_an_empty_last_message_of_the_assistant_leaves_the_request_as_it_was(content):
    hi, begun = said("user", text("Hi")), said("assistant", text("It is"))
    empty = {"role": "assistant", "content": content}
    for chat in ([hi], [hi, begun]):
        assert read("messages", messages=[*chat, empty]) == read("messages", messages=chat)


def test_a_late_system_message_is_the_user_s_where_the_template_takes_none(tmp_path):
    strict = "{{ raise_exception('') if messages[1:] | selectattr('role', 'eq', 'system') | list }}"
    model = scripted(tmp_path, ["<:>"], template=strict + CALLING_TEMPLATES["hermes"])
    turns = [said("developer", text("B")), said("user", text("C")), said("developer", text("D"))]
    ids = tokenize(read("responses", instructions="A", input=turns), model.tokenizer)
    assert "system<:>A\n\nB<|end|><|start|>user<:>C\n\nD<|end|>" in model.tokenizer.decode(ids)


def test_a_system_message_for_one_turn_is_not_shown_in_the_next():
    once = said("system", text("B")) | {"clear_at": "next_user_message"}
    turns = [said("user", text("A")), once, said("assistant", text("C")), said("user", text("D"))]
    assert [words for _, words in read("messages", messages=[*turns, once]).messages] == [*"ACDB"]


@pytest.mark.parametrize("sign", [{"is_error": True}, {"status": "failed"}])
def test_the_model_is_told_that_a_tool_failed(sign):
    failed = {"type": "tool_result", "tool_use_id": "a", "content": "No city"} | sign
    [message] = read("messages", messages=[said("user", failed)]).extras.chat.messages
    assert message["content"] == "Error:\nNo city"


def test_results_are_shown_in_the_order_of_their_calls():
    calls = [{"type": "function_call", "call_id": n, "name": "f"} for n in "abc"]
    results = [{"type": "function_call_output", "call_id": n, "output": n} for n in "cab"]
    ask = read("responses", input=[*calls, *results, *calls[::-1], *results])
    assert "".join(words for _, words in ask.messages) == "abccba"


IMAGE = {"type": "image", "source": {"type": "url", "url": "x"}}
SHOWN = {"type": "tool_result", "tool_use_id": "a", "content": [IMAGE]}
FOUND = {"type": "web_search_tool_result", "content": {"error_code": "unavailable"}}
BY_CODE = {"allowed_callers": ["programmatic"]}
HARDER = said("system") | {"output_config": {"effort": "high"}}
REFUSED = {
    "responses": [
        ({"previous_response_id": "resp_1"}, "previous_response_id", "stored state"),
        ({"conversation": {"id": "c"}}, "conversation", "stored state"),
        ({"prompt": {"id": "p"}}, "prompt", "stored state"),
        ({"background": True}, "background", "stored state"),
        ({"input": [{"id": "msg_1"}]}, "input[0]", "stored state"),
        ({"input": [said("user", {"type": "input_image"})]}, "input[0].content[0]", "input_image"),
        ({"input": [{"type": "computer_call_output", "output": IMAGE}]}, "input[0]", "computer"),
        ({"input": None}, "input", "missing"),
        ({"input": []}, "input", "`input` needs"),
        ({"tools": [ONLY_F, {"type": "web_search"}]}, "tools[1]", "web_search"),
        ({"tools": [{"type": "web_search", "external_web_access": False}]}, "tools[0]", "search"),
        ({"tools": [ONLY_F | BY_CODE]}, "tools[0].allowed_callers", "direct"),
        ({"reasoning": {"mode": "pro"}}, "reasoning.mode", "pro"),
        ({"reasoning": {"context": "all_turns"}}, "reasoning.context", "all_turns"),
        ({"tools": [{"type": "custom", "name": "c"}]}, "tools[0]", "custom"),
        ({"tools": [ONLY_F | {"name": f"f{n}"} for n in range(129)]}, "tools", "128"),
        ({"tool_choice": {"type": "file_search"}}, "tool_choice", "file_search"),
        ({"prompt_cache_options": {"prewarm": True}}, "prompt_cache_options.prewarm", "support"),
        ({"truncation": "auto"}, "truncation", "disabled"),
        ({"top_logprobs": 2}, "top_logprobs", "not supported"),
        ({"include": ["message.output_text.logprobs"]}, "include", "log probabilities"),
        ({"max_output_tokens": 0}, "max_output_tokens", "`max_output_tokens` must"),
        ({"max_tokens": 5}, "max_tokens", "not supported"),
        ({"n": 2}, "n", "not supported"),
        ({"instruction": "x"}, "instruction", "did you mean `instructions`"),
        ({"reasoning": {"effort": "vast"}}, "reasoning.effort", "`reasoning.effort` must"),
        ({"text": {"format": {"type": "json_schema"}}}, "text.format", "schema"),
    ],
    "messages": [
        ({"max_tokens": None}, "max_tokens", "missing"),
        ({"max_tokens": 0}, "max_tokens", "to fill the cache, ask for 1"),
        ({"messages": []}, "messages", "at least one"),
        ({"messages": [said("assistant", {"type": "redacted_thinking"})]}, "messages", "at least"),
        ({"messages": [said("user", IMAGE)]}, "messages[0].content[0]", "image"),
        ({"messages": [said("user", SHOWN)]}, "messages[0].content[0].content[0]", "image"),
        ({"messages": [said("assistant", FOUND)]}, "messages[0].content[0]", "web_search"),
        ({"messages": [said("user", {"type": "tool_use"})]}, "messages[0].content[0]", "user"),
        ({"messages": [said("user")] * 8193}, "messages", "8192"),
        ({"tools": [{"type": "web_search_20250305", "name": "s"}]}, "tools[0]", "web_search"),
        ({"tools": [TOOL, TOOL]}, "tools[1].name", "unique"),
        ({"tools": [TOOL | BY_CODE]}, "tools[0].allowed_callers", "direct"),
        ({"output_config": {"task_budget": {"total": 9}}}, "output_config.task_budget", "not supp"),
        ({"output_config": {"effort": "vast"}}, "output_config.effort", "vast"),
        ({"messages": [HARDER]}, "messages[0].output_config", "output_config"),
        ({"container": "c"}, "container", "stored state"),
        ({"mcp_servers": [{"url": "x"}]}, "mcp_servers", "not supported"),
        ({"context_management": {"edits": [{"type": "compact"}]}}, "context_management", "compact"),
        ({"stop_sequences": ["x" * 300]}, "stop_sequences", "`stop_sequences` has"),
        ({"response_format": {"type": "json_object"}}, "response_format", "not supported"),
    ],
}


@pytest.mark.parametrize(
    ("api", "body", "param", "words"), [(api, *case) for api in REFUSED for case in REFUSED[api]]
)
def test_what_cannot_be_done_is_refused_by_its_own_api_s_name(api, body, param, words):
    with pytest.raises(ApiError) as refusal:
        read(api, **body)
    error = json.loads(APIS[api].error_body(refusal.value))["error"]
    assert (refusal.value.status, error["type"]) == (400, "invalid_request_error")
    assert error["param"] == param and words in error["message"]


def test_a_count_is_refused_by_its_own_api_s_name():
    body = {"input": "Hi", "text": {"format": {"type": "json_object"}}}
    job = JOBS[b"/v1/responses/input_tokens"](json.dumps(body).encode(), frozenset())
    with pytest.raises(ApiError, match=r"`text\.format` is not supported"):
        job.answer(StandInTokenizer(), 99)


def places(value):
    keys = value if isinstance(value, dict) else range(len(value)) if type(value) is list else ()
    for key in keys:
        yield value, key
        yield from places(value[key])


@pytest.mark.parametrize("api", BODIES)
def test_a_wrong_value_in_any_place_is_taken_or_gets_a_400(api):
    body = json.loads(json.dumps(BODIES[api]))
    wrong = [None, "", "assistant", "text", 1.5, True, [], {}, [{}], [""], {"type": "text"}]
    statuses = set()
    for holder, key in list(places(body)):
        right = holder[key]
        for holder[key] in wrong:
            try:
                read(api, **body)
            except ApiError as error:
                assert json.loads(APIS[api].error_data(error))["error"]["param"]
                statuses.add(error.status)
        holder[key] = right
    assert statuses == {400}
