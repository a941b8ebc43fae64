"""A stream with a cached opening gets its first token after 40 s, and is then resent by its id, after
its host has restarted. --control has a shorter prompt, whose first token comes in time.
"""
import books
from rig import CONTROL, healthy, main, wait_for


def scenario(rig):
    rig.boot(hosts=("h1",))
    rig.run("load", books.plan(rig, "a", {"east": ["h1"]}, settings="row_us = 1000"))
    rig.ask(prompt=[*range(161)])
    body = {"model": "m", "prompt": [*range(1000 if CONTROL else 5600)], "max_tokens": 4, "ignore_eos": True,
            "stream": True, "stream_options": {"include_usage": True}}

    def send(headers):
        *_, (_, last) = books.events(books.send(rig.address("gw1"), body, headers, timeout=100).getresponse())
        return last["id"], last["usage"]["prompt_tokens_details"]["cached_tokens"]

    name, first = send({})
    rig.stop("h1")
    wait_for("the outage", lambda: not healthy(rig.address("gw1")))
    rig.start("h1")
    wait_for("the ring", lambda: healthy(rig.address("gw1")))
    _, second = send({"Idempotency-Key": name})
    return first != second, f"the id ends in {name[-6:]}; stated {first}, then {second}; billed {books.brief(books.line_of(rig, name))}"


main(scenario)
