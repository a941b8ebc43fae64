#!/usr/bin/env python3
"""One page of the loader's idempotency.sqlite has its earlier content, as after a lost write.
The log and its three copies are sound.

Each resend must get its first answer or a refusal, and one bill. The control damages nothing.
"""

import os

from rig import CONTROL, Broken, main, wait_for

KEYS, PAGE = 120, 4096


def ask(rig, number):
    headers = {"Idempotency-Key": f"order-{number}"}
    status, body = rig.ask(prompt=f"Hello {number}", headers=headers, max_tokens=2)
    return (body["id"], body["system_fingerprint"]) if status == 200 else status


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.answer()
    path = rig.state("loader") / "idempotency.sqlite"
    first = [ask(rig, number) for number in range(KEYS - 10)]
    rig.stop("loader")
    earlier = path.read_bytes()
    rig.start("loader")
    rig.joined(3)
    wait_for("keys", lambda: ask(rig, 0) == first[0])
    first += [ask(rig, number) for number in range(KEYS - 10, KEYS)]
    if not all(isinstance(each, tuple) for each in first):
        raise Broken(f"keys failed before the fault: {first}")
    rig.run("load", rig.plan("b", 2))
    rig.stop("loader")
    data = bytearray(path.read_bytes())
    if not CONTROL:
        pages = [slice(at, at + PAGE) for at in range(0, len(earlier), PAGE)]
        page = [p for p in pages if data[p] != earlier[p] and data[p][0] == earlier[p][0] == 10][-1]
        data[page] = earlier[page]
    path.write_bytes(data)
    held = path.open("rb")
    rig.start("loader")
    wait_for("the loader", rig.status)
    rig.stop("gw1")
    rig.start("gw1")
    rig.answer()
    again = [ask(rig, number) for number in range(KEYS)]
    billed = rig.json("usage", "--by", "tenant")["tenants"][0]["completed"] - 2
    print("problems:", rig.problems(), "rebuilt:", not os.fstat(held.fileno()).st_nlink)
    wrong = [(a, b) for a, b in zip(first, again) if isinstance(b, tuple) and a != b]
    if wrong or billed != KEYS:
        return True, f"{KEYS} keys were billed as {billed}; {len(wrong)} got a second answer: {wrong[:1]}"
    return False, f"the resends got {set(again)}, and {KEYS} keys were billed once"


main(scenario)
