"""A gateway gets SIGTERM during an unstreamed answer, and then freezes. The transport never tries the other gateway.
--control freezes it with no SIGTERM."""
import signal, time
from concurrent.futures import ThreadPoolExecutor
import sdk
import rig as rigs


def scenario(rig):
    names = ("gw1", "gw2")
    rig.boot(gateways=names)
    rig.run("load", rig.plan("a", 1))
    for name in names:
        rig.answer(name)
    began = time.monotonic()
    rig.ask(max_tokens=50, ignore_eos=True)
    tokens = min(3000, int(50 * 4 / (time.monotonic() - began)))
    client = sdk.client([rig.address(name) for name in names], max_retries=0, timeout=60)
    asked = ThreadPoolExecutor().submit(client.completions.create, model="m", prompt="Hi", max_tokens=tokens, extra_body={"ignore_eos": True})
    busy = rigs.wait_for("the request", lambda: [n for n in names if rigs.held_bytes(rig.address(n)) > 4000], step=0.05)[0]
    process = rig.processes[busy]
    if not rigs.CONTROL:
        process.terminate()
        rigs.wait_for("its port to close", lambda: not rigs.healthy(rig.address(busy)), step=0.02)
        time.sleep(0.3)
    process.send_signal(signal.SIGSTOP)
    if asked.done():
        raise rigs.Broken("the answer was too quick")
    began = time.monotonic()
    error = asked.exception()
    return bool(error), f"{error or 'answered'!r} after {time.monotonic() - began:.0f} s, with another gateway healthy"


rigs.main(scenario)
