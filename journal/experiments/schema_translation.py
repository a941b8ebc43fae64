"""Our translation of schemas beside llguidance's own (`%json`), on SmolLM2's vocabulary."""

import json
import time
import zlib
from pathlib import Path
from random import Random

from ringserve.api.constraints import Constraint
from ringserve.api.grammar.answers import grammar
from ringserve.backends.llama.grammar import Grammars, _compile
from ringserve.backends.llama.vocabulary import Vocabulary

from ringserve.backends.llama.checkpoint import Checkpoint
from ringserve.backends.registry import resolve_model

vocabulary = Vocabulary(
    Checkpoint(resolve_model("HuggingFaceTB/SmolLM2-135M-Instruct", Path.cwd()), None)
)
tokenizer = Grammars(vocabulary.texts())._tokenizer
pieces = (text.decode(errors="ignore").strip() for text in vocabulary.texts()[3000:20000])
words = [word for word in pieces if word.isalpha() and len(word) > 3]
random = Random(0)


def names(count):
    return sorted({f"{random.choice(words)}_{random.choice(words)}" for _ in range(count)})


def fields(count, required=True):
    keys = names(count)
    schema = {"type": "object", "properties": {key: {"type": "string"} for key in keys}}
    value = dict.fromkeys(keys if required else keys[:30], "hello there")
    return schema | {"required": keys * required}, value


def theirs(schema):
    options = {"whitespace_pattern": r"[ \n\t\r]{1,24}"}
    return "start: %json " + json.dumps(schema | {"x-guidance": options})


def ours(schema):
    return grammar(Constraint(schema=schema), None, False)


listed = names(3000)
for name, (schema, value) in {
    "JSON mode": ({"type": "object"}, fields(20)[1]),
    "5 fields": fields(5),
    "100 fields": fields(100),
    "1,000 fields": fields(1000),
    "1,000 optional": fields(1000, required=False),
    "enum of 3,000": ({"enum": listed}, listed[5]),
}.items():
    for translate in (theirs, ours):
        started = time.perf_counter()
        text = translate(schema)
        written = time.perf_counter()
        matcher = _compile(tokenizer, text)
        compiled = time.perf_counter()
        tokens = vocabulary.tokenizer.encode(json.dumps(value)).ids[:1500]
        masks = time.perf_counter()
        for token in tokens:
            matcher.compute_bitmask()
            matcher.consume_token(token)
        mask_ms = 1000 * (time.perf_counter() - masks) / len(tokens)
        print(
            f"{name}, {translate.__name__}: write {1000 * (written - started):.0f} ms, "
            f"compile {1000 * (compiled - written):.0f} ms, mask {mask_ms:.2f} ms, "
            f"{len(zlib.compress(text.encode()))} bytes compressed {matcher.get_error()[:50]}"
        )
