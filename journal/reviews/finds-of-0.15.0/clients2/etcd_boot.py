"""Three loaders on the replicated store. Run it in a private network: unshare -n sh -c 'ip link set lo up; ...'"""
from rig import wait_for
MEMBERS = {"m1": "127.0.0.11", "m2": "127.0.0.12", "m3": "127.0.0.13"}
def boot(rig, loaders, hosts, gateways, options):
    folder = rig.root / "store"
    url = rig.json("store", "write", folder, "--members", ",".join(MEMBERS.values()), "--in-place", cluster=False)["url"]
    for name, host in MEMBERS.items():
        rig.commands[name] = ["store", "etcd", folder / host, "--state-dir", rig.state(name) / "etcd"]
        rig.start(name)
    init = "init", "--loaders", ",".join(map(rig.address, loaders)), "--store", url
    wait_for("the store", lambda: not rig.run(*init, check=False).returncode, step=1)
    for name in loaders: rig.node("loader", name, "--store", url)
    for name in hosts: rig.node("agent", name)
    for name in gateways: rig.node("gateway", name, *options)
    rig.joined(len(hosts) + len(gateways))
