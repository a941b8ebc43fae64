"""A keyed request with two cached prompts completes under $RINGSERVE_OLD. After the upgrade its resend must add only to
`repeated_rows`. --control runs the first sending on $RINGSERVE too, with the same restart. --single has one prompt."""
import os, sys, time
import books
from rig import CONTROL, RINGSERVE, Broken, main


def scenario(rig):
    rig.boot()
    rig.run("load", books.plan(rig, "v1", {"east": ("h1", "h2")}))
    prompt = [[1] * 1601, [2] * 1601][: 1 if "--single" in sys.argv else 2]
    rig.answer(prompt=prompt)
    asked = {"prompt": prompt, "headers": {"Idempotency-Key": "order-1"}, "ignore_eos": True}
    _, first = rig.ask(**asked)
    before = books.line_of(rig, first["id"])
    until = time.time()
    exports = lambda: [
        rig.run("usage", "--require-complete", "--json", "--by", by, "--until", until).stdout
        for by in ("tenant", "request", "stage")
    ]
    exported = exports()
    for name in (names := list(rig.processes)[::-1]):
        rig.stop(name)
    rig.exe = RINGSERVE
    for name in names:
        rig.start(name)
    rig.joined(3)
    rig.answer()
    status, second = rig.ask(**asked)
    if status != 200:
        raise Broken(f"the resend got {second}")
    after = books.line_of(rig, first["id"])
    if exports() != exported or second["choices"] != first["choices"]:
        return True, "an export or the answer changed"
    changed = any(before[name] != after[name] for name in ("rows", "cached_tokens"))
    return changed, f"before the resend: {books.brief(before)}; after it: {books.brief(after)}"


main(scenario, RINGSERVE if CONTROL else os.environ["RINGSERVE_OLD"])
