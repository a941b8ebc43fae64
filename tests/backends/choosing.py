"""Small helpers that choose a token with the sampler."""

import json

from ringserve.cli.reference import answer

HI = [{"role": "user", "content": "Hi"}]


def ask(model, **body):
    return json.loads(answer(model, json.dumps(body).encode(), model.pin.context_tokens, "m"))


def choice(model, **body):
    return ask(model, **body)["choices"][0]


def with_schema(schema):
    return {"type": "json_schema", "json_schema": {"name": "x", "schema": schema}}
