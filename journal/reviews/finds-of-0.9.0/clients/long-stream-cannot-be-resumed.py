"""A stream that has run for 14 minutes loses its gateway, and its resume gets 410 although the ring holds it
and the ledger has its details. Real time: about 15 minutes. `--keep 1000` is set, and 1,100 requests have run.

--control leaves `--keep` as it was.
"""
import time

import sdk
import books
import rig as rigs


def scenario(rig):
    rig.boot(gateways=("gw1", "gw2"))
    rig.run("load", rig.plan("v1", 1, settings="load_s = 0\nbatch_ms = 20"))
    if not rigs.CONTROL:
        rig.run("usage", "--keep", 1000)
    rig.answer("gw1"), rig.answer("gw2")
    client = sdk.client([rig.addresses["gw1"], rig.addresses["gw2"]])
    stream = client.completions.create(model="m", prompt="long", max_tokens=30000, stream=True, extra_body={"ignore_eos": True})
    name, began, tokens = next(stream).id, time.monotonic(), 1
    for _ in range(1100):
        rig.ask(max_tokens=1), next(stream)
    while time.monotonic() - began < 820:
        next(stream)
    _, serving = sorted(("gw1", "gw2"), key=lambda each: rigs.held_bytes(rig.addresses[each]))
    rig.stop(serving, 9)
    try:
        for _ in range(300):
            next(stream)
    except sdk.openai.APIError as error:
        lines = rig.json("usage", "--by", "request", "--request", name)["requests"]
        return True, f"the resume got {error.code}: {error}; the ledger has {[books.brief(each) for each in lines]}"
    return False, "the stream went on"


rigs.main(scenario)
