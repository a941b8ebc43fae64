"""`check --manifest` on a machine whose connections to the source hang.

--control: they are refused.
"""
import socket
from rig import CONTROL, main
from scene import model, plan, tell
def scenario(rig):
    local = plan(rig, "l", model(rig, 1), {"east": ["h1"]})
    (m := rig.root / "m.json").write_text(rig.run("plan", "manifest", local, cluster=False).stdout)
    address = rig.address("web")
    if not CONTROL:
        rig.held[-1].listen(0)
    done = tell(rig, "check", plan(rig, "p", f"http://{address}/v1", {"east": ["h1"]}), "--manifest", m, cluster=False, timeout=140)
    return done.seconds > 15, f"check exited {done.returncode} after {done.seconds:.0f} s"
main(scenario)
