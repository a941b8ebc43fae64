"""`stop_token_ids` has the id of </tool_call>, to end the answer at its first call, and the tool is strict.
--control: the tool is not strict."""
import tiny

WORDS = ['\n{"name": "pay", "arguments": {"to": "Ann"}}']
OPEN, CLOSE = 260, 261
following = {ord("\n"): OPEN, OPEN: 259, 259: CLOSE, CLOSE: tiny.END}
url = tiny.up(tiny.plan(tiny.model("m", tiny.scripted_weights(following, 262), tiny.HERMES, WORDS, ["<tool_call>", "</tool_call>"])))
schema = {"type": "object", "properties": {"to": {"type": "string"}}, "required": ["to"], "additionalProperties": False}
tools = [{"type": "function", "function": {"name": "pay", "parameters": schema, "strict": not tiny.CONTROL}}]
status, answer = tiny.chat(url, tools=tools, stop_token_ids=[CLOSE], max_tokens=200, logprobs=True)
assert status == 200, answer
choice, count = answer["choices"][0], answer["usage"]["completion_tokens"]
tiny.finish(count == 3, f"{count} tokens for 3, {choice['finish_reason']}: {[each['token'] for each in choice['logprobs']['content']]}")
