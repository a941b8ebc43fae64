"""An answer that mentions <think> in mid-sentence is cut by max_tokens just before the tag, and then continued. All the
rest is taken for thinking, so /v1/messages returns an empty text with end_turn. --control cuts one token earlier."""
import tiny

pieces = ["Qwen;", " opens its thoughts with:", " <think>", " and your parser must strip that."]
ids = [259 + i for i in range(len(pieces))]
following = dict(zip([ord("\n"), *ids], [*ids, tiny.END])) | {ord(";"): ids[1], ord(":"): ids[2]}
url = tiny.up(tiny.plan(tiny.model("m", tiny.scripted_weights(following, 259 + len(pieces)), tiny.CHATML, pieces)))
asked, lost = [{"role": "user", "content": "hello"}], []


def text(api, messages, tokens, **more):
    status, answer = tiny.post(url, dict(messages=messages, max_tokens=tokens, temperature=0, **more), f"/v1/{api}")
    assert status == 200, answer
    print(api, answer.get("content") or answer["choices"][0], answer.get("stop_reason", ""))
    return answer["content"][0]["text"] if api == "messages" else answer["choices"][0]["message"]["content"]


for api, more in (("messages", {}), ("chat/completions", {"continue_final_message": True})):
    assert text(api, asked, 40) == "".join(pieces)
    begun = text(api, asked, 1 if tiny.CONTROL else 2)
    rest = text(api, [*asked, {"role": "assistant", "content": begun}], 40, **more)
    lost += [api] * (begun + rest != "".join(pieces))
tiny.finish(not lost, f"the rest of the answer is missing from the text in {lost}")
