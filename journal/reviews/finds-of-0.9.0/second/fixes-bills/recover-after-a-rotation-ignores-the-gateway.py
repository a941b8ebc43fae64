"""The store's folder is copied, a model is loaded, and the loader dies. The operator rotates, puts
the copy back, finds the loader halted, and runs `recover`. --control leaves the rotation out.
--amend adds a ring in place of the model.
"""
import shutil, signal, sys, time
import books
from desk import add_ring
from rig import CONTROL, main, wait_for


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3", "h4"))
    rig.run("load", rig.plan("a", 1))
    rig.processes["loader"].send_signal(signal.SIGSTOP)
    shutil.copytree(rig.state("loader"), rig.root / "snapshot", ignore=shutil.ignore_patterns("*.sock"))
    rig.processes["loader"].send_signal(signal.SIGCONT)
    if "--amend" in sys.argv:
        rig.run("load", add_ring(rig.plan("a", 1), "west", "h3"), "--amend")
    else:
        rig.run("load", books.plan(rig, "b", {"west": ["h3", "h4"]}, seed=2, model_name="second"))
    time.sleep(3)
    rig.stop("loader", signal.SIGKILL)
    time.sleep(1)
    if not CONTROL:
        rig.run("credentials", "rotate", "--all")
    # In place, as when a disk's snapshot is rolled back.
    for path in rig.state("loader").glob("*.sqlite*"):
        old = rig.root / "snapshot" / path.name
        path.write_bytes(old.read_bytes()) if old.exists() else path.unlink()
    rig.start("loader")
    wait_for("the halt", lambda: rig.status() and "halted" in books.problems(rig))
    rig.joined(5)
    done = rig.run("recover", "--yes", check=False)
    print(done.returncode, done.stdout, done.stderr)
    time.sleep(8)
    has_west = "west" in rig.run("status").stdout
    return bool(done.returncode) or not has_west, f"recover exits {done.returncode}; ring west is listed: {has_west}; {books.problems(rig)}"


main(scenario)
