"""Asks a scripted model as the gateway would, with no cluster."""

import json

from ringserve.backends.reference import Reference
from ringserve.cli.reference import answer
from ringserve.gateway.api import tokenize
from tests.backends.models import CALLING_TEMPLATES, scripted_model

HI = [{"role": "user", "content": "Hi"}]
PLACE = {
    "type": "object",
    "properties": {"city": {"type": "string"}, "unit": {"enum": ["°C", "°F"]}},
}
OPENING = '<tool_call>{"name": "f", "arguments": '
THINKS = CALLING_TEMPLATES["hermes"] + "{% if add_generation_prompt %}<think>{% endif %}"
STRICT = (
    "{% set due = namespace(user=true, results=0) %}{% for m in messages %}"
    "{% if m.role == 'tool' %}{% set due.results = due.results - 1 %}"
    "{% elif due.results %}{{ raise_exception('a call has no result') }}"
    "{% elif m.tool_calls %}{% set due.results = m.tool_calls | length %}"
    "{% elif not (loop.first and m.role == 'system') %}"
    "{% if m.role != ('user' if due.user else 'assistant') %}"
    "{{ raise_exception('turns must alternate') }}{% endif %}"
    "{% if not m.content and m.role == 'assistant' %}{{ raise_exception('empty') }}{% endif %}"
    "{% set due.user = not due.user %}{% endif %}{% endfor %}"
) + CALLING_TEMPLATES["mistral_args"]


def say(role, content, **more):
    return {"role": role, "content": content, **more}


def calling(*ids, content=None, arguments="{}"):
    calls = [{"id": each, "function": {"name": "f", "arguments": arguments}} for each in ids]
    return say("assistant", content, tool_calls=calls)


def result(call_id, content):
    return say("tool", content, tool_call_id=call_id)


def tools(**function):
    return [{"type": "function", "function": {"name": "f", "parameters": PLACE, **function}}]


def scripted(folder, *scripts, template=None, **options):
    scripted_model(folder, scripts, **options)
    if template:
        (folder / "chat_template.jinja").write_text(template)
    return Reference(folder)


def choice(model, messages=HI, **body):
    body = {"messages": messages, "temperature": 0, "max_tokens": 60} | body
    return json.loads(answer(model, json.dumps(body).encode(), 8192, "m"))["choices"][0]


def pieces(model, messages=HI, **body):
    body = json.dumps({"messages": messages, "return_token_strs": True} | body).encode()
    job = tokenize.parse(body, detokenize=False)
    return json.loads(job.answer(model.tokenizer, 8192))


def prompt(model, messages=HI, **body):
    return model.tokenizer.decode(pieces(model, messages, **body)["tokens"])
