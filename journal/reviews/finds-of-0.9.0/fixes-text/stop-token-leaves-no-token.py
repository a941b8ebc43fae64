"""`stop_token_ids` names the closing brace, which a schema needs. --control names a token that it does not need."""
import tiny

url = tiny.up(tiny.plan(tiny.model("m", tiny.random_weights(1))))
schema = {"type": "object", "properties": {"rain": {"type": "boolean"}}, "required": ["rain"], "additionalProperties": False}
seen = []
for more in ({}, {"temperature": 1, "seed": 1}, {"temperature": 1, "top_p": 0.9, "top_k": 5, "seed": 1}):
    status, answer = tiny.chat(url, response_format=tiny.schema_format(schema), max_tokens=300,
                               stop_token_ids=[ord("#" if tiny.CONTROL else "}")], timeout=40, **more)
    seen.append((status, answer.get("error") or answer["choices"][0]))
tiny.finish(all(status in (200, 400) for status, _ in seen), str(seen))
