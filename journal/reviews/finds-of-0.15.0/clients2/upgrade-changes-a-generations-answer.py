"""B1, R1 and R5: one generation gives one answer, also across an upgrade, and a resumed stream gets "exactly the rest".

A scripted model thinks in Chinese, and its `thinking_token_budget` ends within a character. Its hosts are upgraded from 0.14.0.
The same key is then sent again, and another stream is resumed from its sixth event. --control: the hosts restart on the same release.
"""
import signal
import books, tiny
from rig import CONTROL, OLD, RINGSERVE, healthy, main, wait_for

WORDS = ["Pay", " ten", " pounds", " to", " Ann", " now", " please"]
THINK, THOUGHT = 259 + len(WORDS), 260 + len(WORDS)


def scenario(rig):
    rig.exe = OLD
    rig.boot()
    chain = [ord("\n"), THINK, *"猫".encode(), THOUGHT, *range(259, THINK), tiny.END]
    weights = tiny.scripted_weights(dict(zip(chain, chain[1:])), THOUGHT + 1)
    rig.run("load", tiny.plan(tiny.model(rig.root / "models" / "a", weights, words=WORDS, plain_added=["<think>", "</think>"])))
    body = {"messages": [{"role": "user", "content": "Hi"}], "temperature": 0, "thinking_token_budget": 3, "stream": True}

    def ask(headers):
        wait_for("a ring", lambda: healthy(rig.address("gw1")))
        response = books.send(rig.address("gw1"), body, headers, "/v1/chat/completions").getresponse()
        if response.status != 200:
            print("refused:", response.status, response.read())
            return None
        return list(books.events(response))

    def said(events):
        deltas = [event["choices"][0]["delta"] for _, event in events]
        return events[0][1]["system_fingerprint"], *("".join(each.get(name) or "" for each in deltas) for name in ("reasoning", "content"))

    key = {"Idempotency-Key": "one"}
    first, begun = ask(key), ask({})[:6]
    if not CONTROL:
        rig.exe = RINGSERVE
    for name in "loader", "gw1":
        rig.stop(name)
        rig.start(name)
    for name in "h1", "h2":
        rig.stop(name, signal.SIGUSR1)
    for name in "h1", "h2":
        rig.start(name)
    rig.joined(3)
    again, rest = ask(key), ask({"Last-Event-ID": begun[-1][0]})
    answers = {"first": said(first), "same key": again and said(again), "resumed": rest and said(begun + rest)}
    return len(set(filter(None, answers.values()))) > 1, str(answers)


main(scenario)
