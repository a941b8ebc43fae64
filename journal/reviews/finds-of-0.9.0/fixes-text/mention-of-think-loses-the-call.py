"""The model mentions <think> in its text, makes a call, and ends. The request has a stop string, as many clients send.
--control: the text has no such tag."""
import tiny

tag = "<div>" if tiny.CONTROL else "<think>"
pieces = [f"I will search the logs for {tag} tags.", "<tool_call>", '{"name": "grep", "arguments": {"path": "logs"}}', "</tool_call>"]
url = tiny.up(tiny.plan(tiny.scripted("m", pieces, tiny.HERMES)))
tools = [{"type": "function", "function": {"name": "grep", "parameters": {"type": "object"}}}]
lost = []
for stop in (None, "<|im_end|>", "</tool_call>"):
    status, answer = tiny.chat(url, tools=tools, stop=stop)
    assert status == 200, answer
    print(stop, choice := answer["choices"][0])
    lost += [stop] * (choice["finish_reason"] != "tool_calls")
tiny.finish(not lost, f"the call became text with these stop strings: {lost}")
