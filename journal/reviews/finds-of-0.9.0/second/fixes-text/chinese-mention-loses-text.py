"""The model names both thinking tags in a Chinese sentence, with a full-width colon after the first. The words between them
are taken for thinking, and /v1/messages drops them. --control has an ASCII colon."""
import tiny

pieces = ["有两个标签。", "<think>", ":" if tiny.CONTROL else "：", "表示思考开始；", "</think>", "：表示思考结束。"]
url = tiny.up(tiny.plan(tiny.scripted("m", pieces)))
body = dict(messages=[{"role": "user", "content": "hello"}], max_tokens=40, temperature=0)
chat, message = tiny.post(url, body)[1], tiny.post(url, body, "/v1/messages")[1]
texts = [chat["choices"][0]["message"]["content"], "".join(block.get("text", "") for block in message["content"])]
print(chat["choices"][0]["message"], message["content"], message["stop_reason"])
tiny.finish(set(texts) == {"".join(pieces)}, f"the model wrote {''.join(pieces)}, and the clients got {texts}")
