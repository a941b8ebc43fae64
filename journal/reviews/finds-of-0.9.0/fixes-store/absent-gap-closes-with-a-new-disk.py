"""After a restored backup, the gap of an absent gateway and host must stay if they come back with empty disks.

gw2 and h2 were stopped in good order when the backup was made. They start again, and get a ring. The loader is lost, and
they cannot reach the restored one (they are paused during `recover`, and the loader is then down while they serve).
They answer five requests, lose their disks, and are installed anew. --control makes the backup before they first ran.
"""
import shutil, signal, time
import books
from rig import CONTROL, main

SITE = {"gw2": "gateway", "h2": "agent"}


def scenario(rig):
    rig.boot(hosts=("h1", "h3"))
    rig.run("load", books.plan(rig, "o", {"east": ("h1",)}, model_name="o"))
    if not CONTROL:
        for name, role in SITE.items():
            rig.node(role, name)
        rig.joined(5)
        books.report(rig)
        for name in SITE:
            rig.stop(name)
    books.report(rig)
    rig.run("backup", rig.root / "backup")
    for name, role in SITE.items():
        rig.node(role, name)
    rig.joined(5)
    rig.run("load", books.plan(rig, "m", {"west": ("h2",)}))
    rig.answer("gw2", ignore_eos=True)
    rig.stop("loader", signal.SIGKILL)
    shutil.rmtree(rig.state("loader"))
    shutil.copytree(rig.root / "backup", rig.state("loader"))
    for name in SITE:
        rig.processes[name].send_signal(signal.SIGSTOP)
    rig.start("loader")
    rig.joined(3)
    print("absent:", rig.json("recover", "--yes")["absent"])
    [loss] = [gap for gap in rig.json("usage")["gap_details"] if "store" in gap["cause"]]
    rig.run("usage", "--accept", loss["id"])
    rig.stop("loader")
    since = time.time()
    for name in SITE:
        rig.processes[name].send_signal(signal.SIGCONT)
    time.sleep(3)
    for _ in range(5):
        rig.answer("gw2", ignore_eos=True)
    until = time.time() + 1
    for name in SITE:
        rig.stop(name, signal.SIGKILL)
    rig.start("loader")
    rig.joined(3)
    period = "usage", "--by", "tenant", "--since", since, "--until", until
    print("while they are away:", rig.json(*period)["gaps"])
    for name in SITE:
        shutil.rmtree(rig.state(name))
        rig.start(name)
    rig.joined(5)
    rig.json("usage")
    time.sleep(5)
    report = rig.json(*period)
    tokens = sum(line["completion_tokens"] for line in report["tenants"])
    seen = f"{tokens} of 40 tokens; gaps {report['gaps']}; accepted gaps {report['accepted_gaps']}"
    return report["complete"] and tokens != 40, seen


main(scenario)
