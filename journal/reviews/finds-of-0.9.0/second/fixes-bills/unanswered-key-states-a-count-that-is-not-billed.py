"""A keyed request with `n` = 2 finds its prompt cached. The loader pauses before it binds the key, and
the client gives up. The resend comes after the cache is gone. --control has `n` = 1.
"""
import select, signal, time
import books
from rig import CONTROL, Broken, healthy, main, post, wait_for


def scenario(rig):
    rig.boot(hosts=("h1",))
    rig.run("load", books.plan(rig, "a", {"east": ["h1"]}, settings="batch_ms = 2"))
    rig.ask(prompt=[*range(1601)])
    body = {"model": "m", "prompt": [*range(1700)], "max_tokens": 80, "ignore_eos": True, "n": 1 if CONTROL else 2}
    gateway, key = rig.address("gw1"), {"Idempotency-Key": "k"}
    first = books.send(gateway, body, key)
    time.sleep(0.3)
    rig.processes["loader"].send_signal(signal.SIGSTOP)
    if select.select([first.sock], [], [], 2)[0]:
        raise Broken("the first sending was answered")
    first.close()
    time.sleep(0.2)
    rig.processes["loader"].send_signal(signal.SIGCONT)
    time.sleep(1)
    rig.stop("h1")
    wait_for("the outage", lambda: not healthy(gateway))
    rig.start("h1")
    wait_for("the ring", lambda: healthy(gateway))
    status, answer = post(gateway, body, key)
    if status != 200:
        raise Broken(str(answer))
    told, line = answer["usage"]["prompt_tokens_details"]["cached_tokens"], books.line_of(rig, answer["id"])
    return told != line["cached_tokens"], f"the only answer states {told} cached tokens; billed {books.brief(line)}"


main(scenario)
