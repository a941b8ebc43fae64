"""`credentials export --any-name` into a folder that had a name. --control uses a new folder."""
import time
from rig import CONTROL, main


def scenario(rig):
    rig.boot(hosts=(), gateways=("gw1",))
    if not CONTROL:
        rig.run("credentials", "export", "out", "--role", "agent", "--name", "h1")
    rig.run("credentials", "export", "out", "--role", "agent", "--any-name")
    rig.node("agent", "h2", folder=rig.root / "out")
    time.sleep(6)
    joined = any(node["name"] == "h2" and node["connected"] for node in rig.status()["nodes"])
    return not joined, f"the export exits 0; h2 joined: {joined}; {rig.log('h2')[-200:]}"


main(scenario)
