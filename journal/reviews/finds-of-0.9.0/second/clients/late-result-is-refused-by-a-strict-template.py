"""Two calls; the user types, and then both results come. Under a template with Mistral's rule of alternation, the chat
gets 400, as does every later turn. --control puts the user's text after the results. $TEMPLATE may name a real template."""
import os, pathlib
import tiny

template = pathlib.Path(os.environ["TEMPLATE"]).read_text() if "TEMPLATE" in os.environ else (
    "{% for m in messages if m.role != 'tool' and not m.tool_calls %}{% if (m.role == 'user') != (loop.index0 % 2 == 0) %}"
    "{{ raise_exception('roles must alternate') }}{% endif %}{% endfor %}" + tiny.HERMES)
settings = {"bos_token": "<|sep|>", "eos_token": "<|im_end|>", "chat_template": template}
url = tiny.up(tiny.plan(tiny.model("m", tiny.random_weights(1), files={"tokenizer_config.json": settings})))
calls = [{"id": f"call_{who}", "function": {"name": "debt", "arguments": f'{{"who": "{who}"}}'}} for who in ("Ann", "Bob")]
results = [{"role": "tool", "tool_call_id": call["id"], "content": "900"} for call in calls]
note = [{"role": "user", "content": "In euros, please."}]
messages = [{"role": "user", "content": "What do they owe?"}, {"role": "assistant", "tool_calls": calls}]
messages += results + note if tiny.CONTROL else note + results
tools = [{"type": "function", "function": {"name": "debt", "parameters": {"type": "object"}}}]
status, answer = tiny.post(url, {"messages": messages, "tools": tools, "max_tokens": 3})
tiny.finish(status == 200, f"{status} {answer.get('error', '')}")
