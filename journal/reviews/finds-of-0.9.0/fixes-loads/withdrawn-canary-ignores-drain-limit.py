"""A load with `drain_s = 2` waits without limit for an answer on the canary that it withdraws.

--control: the answer runs on the serving generation.
"""
from desk import Stream
from rig import CONTROL, main, wait_for
from scene import model, plan, tell

TABLES = "[stand_in]\nbatch_ms = 10\n"
LIMIT = TABLES + '[reload]\ndrain_s = 2\nstrategy = "swap"'


def scenario(rig):
    from desk import begin
    import time
    rig.boot()
    rings = {"east": ["h1", "h2"]}
    rig.run("load", plan(rig, "v1", model(rig, 1), rings, TABLES))
    rig.run("load", plan(rig, "v2", model(rig, 2), rings, TABLES), "--hold", "0%" if CONTROL else "100%")
    urgent = plan(rig, "v3", model(rig, 3), rings, LIMIT)
    stream = Stream(rig, 4000)
    wait_for("tokens", lambda: len(stream.events) > 3)
    done = tell(rig, "load", urgent, "--timeout", 30)
    began = time.monotonic()
    status, body = rig.ask()
    return done.returncode != 0, (
        f"load exited {done.returncode} after {done.seconds:.0f} s; "
        f"a new request then got {status} after {time.monotonic() - began:.0f} s"
    )


main(scenario)
