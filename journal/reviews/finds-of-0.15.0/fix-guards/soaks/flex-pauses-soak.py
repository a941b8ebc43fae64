#!/usr/bin/env python3
"""Flex work that its tenant's other requests keep pausing must end, with an unlimited tenant's answers, and exact bills."""
import json, random, threading, time, collections
from rig import main
from web import call, serve


def scenario(rig):
    a = serve(rig, 's = { key = "sk-s", sessions = 3 }\nc = { key = "sk-c", cache_rows = 600 }\nr = "sk-r"\n', settings="load_s = 0\nbatch_ms = 0.2")
    stop, jobs, billed, bad, codes = threading.Event(), [], collections.Counter(), [], collections.Counter()

    def ask(t, body):
        try:
            s, _, text = call(a, "POST", "/v1/completions", body, f"sk-{t}", timeout=45)
        except OSError as e:
            return repr(e)
        codes[t, "service_tier" in body, s] += 1
        got = json.loads(text)
        if "choices" not in got: return text
        billed[t] += got["usage"]["completion_tokens"]
        return got["choices"]

    def flex(t):
        while not stop.is_set():
            words = lambda: " ".join(str(random.random())[2:7] for _ in range(random.choice((2, 30, 150, 250))))
            body = {"prompt": words(), "max_tokens": random.randint(1, 40), "n": random.choice((1, 2, 3)), "seed": 1}
            if random.random() < 0.3: body |= {"n": 1, "prompt": [words(), words()]}
            t0 = time.monotonic(); got = ask(t, body | {"service_tier": "flex"}); jobs.append(round(time.monotonic() - t0))
            if got != ask("r", body): bad.append((t, body["n"], str(got)[:200]))

    def chat(t):
        while not stop.is_set():
            ask(t, {"prompt": "w " * random.randint(1, 200) + str(random.random()), "max_tokens": random.randint(10, 40)}); time.sleep(random.random())

    ts = [threading.Thread(target=f, args=(t,), daemon=True) for t in "sc" for f in [flex] * 4 + [chat] * 2]
    [t.start() for t in ts]; time.sleep(35); stop.set(); [t.join() for t in ts]; time.sleep(3)
    print(dict(codes), "longest", max(jobs), dict(billed)); print(rig.run("usage", "--by", "tenant", check=False).stdout)
    for n in rig.processes:
        print(*[l[:600] for l in rig.log(n).splitlines() if '"error"' in l or "Traceback" in l][:3], end="")
    return bool(bad), f"{len(jobs)} flex requests, wrong: {bad[:4]}"


main(scenario)
