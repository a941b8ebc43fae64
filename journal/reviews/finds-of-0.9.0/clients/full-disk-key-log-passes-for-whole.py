"""A gateway whose disk is full answers under a key that it cannot log. After the store is lost, its log still passes for
whole, so the key gets a second answer and a second bill. Needs root: the disk is a tmpfs in a mount namespace of its own.

--control does not fill the disk.
"""
import contextlib, os, subprocess, sys, time

if "--inside" not in sys.argv:
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import books
from rig import CONTROL, main


def scenario(rig):
    (disk := rig.state("gw1")).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: subprocess.run(["umount", "-l", disk]))
    rig.boot()
    rig.run("load", rig.plan("v1", 1))
    rig.answer()
    with contextlib.suppress(OSError), open(disk / "filler", "wb", 0) as filler:
        while not CONTROL:
            filler.write(bytes(4096))
    asked = {"headers": {"Idempotency-Key": "order-1"}, "ignore_eos": True}
    status, first = rig.ask(**asked)
    if status != 200:
        return False, f"the first request was refused with {status}"
    time.sleep(3)
    print("problems with the disk full:", books.problems(rig))
    (disk / "filler").unlink()
    time.sleep(5)
    rig.ask(headers={"Idempotency-Key": "order-2"})
    books.lose_store(rig)
    rig.joined(3)
    rig.run("recover", "--yes")
    rig.run("load", rig.plan("v2", 2))
    rig.answer()
    status, second = rig.ask(**asked)
    if status != 200:
        return False, f"the resend was refused with {status} {second['error']['code']}"
    texts = [each["choices"][0]["text"] for each in (first, second)]
    bills = sum(line["id"] in (first["id"], second["id"]) for line in rig.json("usage", "--by", "request")["requests"])
    return texts[0] != texts[1] or bills > 1, f"one key got {texts[0]!r} and {texts[1]!r}, and {bills} bills"


main(scenario)
