"""A stop string that never matches puts a special token's text into the answer.

--control has an unmatched stop string that names no special token.
"""
import tiny

following = {ord("\n"): 259, 259: tiny.START, tiny.START: 260, 260: tiny.END}
url = tiny.up(tiny.plan(tiny.model("m", tiny.scripted_weights(following, 261), words=["Yes.", " Bye."])))
plain, stopped = (tiny.chat(url, skip_special_tokens=True, stop=stop)[1]["choices"][0]["message"]["content"]
                  for stop in (None, "user:" if tiny.CONTROL else "<|im_start|>user"))
tiny.finish(plain == stopped, f"with no stop string the answer is {plain!r}, and with one that never matches {stopped!r}")
