"""A key that is not read gets a 400 that names its path, at any depth of every API."""

import copy
import json

import pytest
from anthropic.types.beta import message_create_params
from openai.types.chat import completion_create_params
from openai.types.responses import response_create_params
from typing_extensions import get_type_hints

from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import LABELS
from ringserve.gateway.api.tokenize import JOBS
from tests.api.bodies import BODIES, CHAT, ONLY_F, SCHEMA, said, text

NAMED = {"type": "function", "function": {"name": "f"}}
FULL_CHAT = CHAT | {
    "stream_options": {"include_usage": True},
    "tool_choice": {"type": "allowed_tools", "allowed_tools": {"mode": "auto", "tools": [NAMED]}},
}
FULL_RESPONSE = BODIES["responses"] | {
    "tools": [ONLY_F, {"type": "namespace", "name": "n", "tools": [ONLY_F]}],
    "tool_choice": {"type": "allowed_tools", "tools": [ONLY_F]},
    "stream_options": {},
}
FULL_MESSAGE = BODIES["messages"] | {
    "system": [text("Be brief.")],
    "context_management": {"edits": [{"type": "clear_thinking_20251015"}]},
}
REQUESTS = {
    "/v1/chat/completions": FULL_CHAT,
    "/v1/completions": {"prompt": "Hi", "response_format": {"type": "json_object"}},
    "/v1/responses": FULL_RESPONSE,
    "/v1/responses/input_tokens": FULL_RESPONSE,
    "/v1/messages": FULL_MESSAGE,
    "/v1/messages/count_tokens": FULL_MESSAGE,
    "/tokenize": FULL_CHAT | {"return_token_strs": True},
    "/detokenize": {"tokens": [1]},
}
PARSERS = {api.path: api.parse for api in APIS.values()} | JOBS
FREE_FORM = ("parameters", "schema", "input_schema")


def read(path, body, labels=LABELS):
    return PARSERS[path.encode()](json.dumps(body).encode(), labels)


def refused(path, body, labels=LABELS):
    with pytest.raises(ApiError) as refusal:
        read(path, body, labels)
    assert refusal.value.status == 400 and f"`{refusal.value.param}`" in str(refusal.value)
    return refusal.value.param


def objects(value, path="", is_free=False):
    """Each object, with the path that a key in it would have, and whether it is free-form."""
    if isinstance(value, list):
        for index, item in enumerate(value):
            yield from objects(item, f"{path[:-1]}[{index}].", is_free)
    elif isinstance(value, dict):
        yield value, path, is_free
        for key, item in list(value.items()):
            is_arguments = key == "input" and isinstance(item, dict)
            yield from objects(item, f"{path}{key}.", is_free or is_arguments or key in FREE_FORM)


@pytest.mark.parametrize("path", REQUESTS)
def test_an_unknown_key_in_any_object_is_refused_unless_it_is_null_or_a_label(path):
    body = json.loads(json.dumps(REQUESTS[path]))
    plain = read(path, body)
    for holder, place, is_free in objects(body):
        for holder["novel"] in (1, "", False, {}):
            if is_free:
                read(path, body)
            else:
                assert refused(path, body) == f"{place}novel"
        if not is_free:
            assert read(path, body, LABELS | {"novel"}) == plain, place
            holder["novel"] = None
            assert read(path, body) == plain, place
        del holder["novel"]


def test_an_empty_prompt_to_tokenize_is_checked_too():
    assert refused("/tokenize", {"prompt": "", "novel": 1}) == "novel"


CALLS = {"tool_calls": [{"id": "a", "function": {"name": "f", "arguments": "{}"}}]}
CHATS, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/responses", "/v1/messages"


@pytest.mark.parametrize(
    ("path", "more", "param"),
    [
        (CHATS, {"extra_body": {"top_k": 1}}, "extra_body"),
        (CHATS, {"nvext": {"ignore_eos": True}}, "nvext"),
        (CHATS, {"random_seed": 7}, "random_seed"),
        (CHATS, {"return_token_strs": True}, "return_token_strs"),
        (CHATS, {"name": "a label of messages only"}, "name"),
        (CHATS, {"tools": [NAMED | {"strict": True}]}, "tools[0].strict"),
        (CHATS, {"tools": [NAMED | {"defer_loading": True}]}, "tools[0].defer_loading"),
        (
            CHATS,
            {"messages": [said("user", text("a") | {"thinking": "b"})]},
            "messages[0].content[0].thinking",
        ),
        (CHATS, {"tool_choice": FULL_CHAT["tool_choice"] | NAMED}, "tool_choice.allowed_tools"),
        (CHATS, {"tool_choice": NAMED | FULL_CHAT["tool_choice"]}, "tool_choice.function"),
        (CHATS, {"tools": [NAMED], "tool_choice": CHAT["tools"][0]}, "tool_choice"),
        ("/v1/completions", {"reasoning_effort": "none"}, "reasoning_effort"),
        ("/v1/completions", {"include_reasoning": False}, "include_reasoning"),
        ("/v1/completions", {"reasoning_format": "hidden"}, "reasoning_format"),
        (RESPONSES, {"input": [said("assistant") | CALLS]}, "input[0].tool_calls"),
        (RESPONSES, {"input": [said("user") | {"output": "lost"}]}, "input[0].output"),
        (RESPONSES, {"tools": [ONLY_F | {"tools": [ONLY_F]}]}, "tools[0].tools"),
        (MESSAGES, {"messages": [said("assistant") | CALLS]}, "messages[0].tool_calls"),
        (
            MESSAGES,
            {"messages": [said("user", text("a") | {"content": "lost"})]},
            "messages[0].content[0].content",
        ),
        (MESSAGES, {"tool_choice": {"type": "any", "name": "f"}}, "tool_choice.name"),
        (MESSAGES, {"output_format": {"type": "json_object"}}, "output_format"),
    ],
)
def test_a_key_of_another_server_api_or_type_is_refused(path, more, param):
    assert refused(path, REQUESTS[path] | more) == param


@pytest.mark.parametrize(
    ("path", "added"),
    [
        (CHATS, {"parsed": {"a": 1}, "annotations": [], "index": 0, "parsed_arguments": {"a": 1}}),
        (RESPONSES, {"status": "completed", "annotations": [], "parsed": {}, "phase": "final"}),
        (MESSAGES, {"cache_control": {"ttl": "1h"}, "citations": [], "parsed_output": {"a": 1}}),
    ],
)
def test_what_clients_add_to_the_answers_that_they_send_back_changes_nothing(path, added):
    body = json.loads(json.dumps(REQUESTS[path]))
    for holder, _, is_free in list(objects(body.get("messages") or body["input"])):
        holder |= {} if is_free else added
    assert read(path, body) == read(path, REQUESTS[path])


@pytest.mark.parametrize("choice", [NAMED | {"type": None}, CHAT["tools"][0]])
def test_a_choice_may_repeat_its_tool_and_either_may_have_a_null_type(choice):
    def allowed(**more):
        return read(CHATS, CHAT | more).extras.constraint

    untyped = CHAT["tools"][0] | {"type": None}
    assert allowed(tools=[untyped], tool_choice=choice) == allowed(tool_choice=NAMED)


def test_a_label_can_be_confined_to_one_kind_of_object():
    body, labels = copy.deepcopy(FULL_CHAT), LABELS | {"messages.sent_at"}
    body["messages"][1]["sent_at"] = 5
    assert read(CHATS, body, labels) == read(CHATS, FULL_CHAT)
    assert refused(CHATS, body | {"sent_at": 5}, labels) == "sent_at"


def test_a_label_in_a_tool_stays_out_of_the_prompt_and_the_rest_keeps_its_order():
    tool = {"function": {"return": {"type": "string"}, "name": "f"}, "type": "function"}
    labelled = FULL_CHAT | {"tools": [{"cache_control": {"type": "ephemeral"}} | tool]}
    assert json.dumps(read(CHATS, labelled).extras.chat.tools) == json.dumps([tool])


def test_the_schema_of_hugging_face_s_client_is_enforced_and_two_schemas_are_refused():
    form = {"type": "json_object", "value": SCHEMA}
    assert read(CHATS, CHAT | {"response_format": form}) == read(CHATS, CHAT)
    assert refused(CHATS, CHAT | {"response_format": form | {"schema": {}}}) == "response_format"


@pytest.mark.parametrize(
    ("path", "kind", "asking"),
    [
        (
            CHATS,
            completion_create_params.CompletionCreateParamsBase,
            "audio function_call functions modalities moderation verbosity web_search_options",
        ),
        (
            RESPONSES,
            response_create_params.ResponseCreateParamsBase,
            "background background_options context_management conversation image moderation"
            " previous_response_id prompt top_logprobs truncation",
        ),
        (
            MESSAGES,
            message_create_params.MessageCreateParamsBase,
            "compaction container inference_geo mcp_servers resumption server_timeout_minutes"
            " thread",
        ),
    ],
)
def test_of_the_stock_clients_fields_only_those_that_ask_for_something_are_unsupported(
    path, kind, asking
):
    unsupported = set()
    for name in get_type_hints(kind):
        try:
            read(path, REQUESTS[path] | {name: "x"})
        except ApiError as error:
            unsupported |= {name} if error.code == "unsupported_parameter" else set()
    assert unsupported <= set(asking.split())
