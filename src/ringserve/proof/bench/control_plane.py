"""Three loaders on the replicated store, and the loss of all that leads."""

from ringserve.loader.replicated import folders, members
from ringserve.proof.local import LocalCluster, Node, wait_for
from ringserve.proof.machines import Network

STORES = ("db1", "db2", "db3")
LOADERS = ("l1", "l2", "l3")


def deploy(cluster: LocalCluster, network: Network) -> None:
    """Start the store and the loaders, on six machines, as the deployment guide does."""
    members.check_installed()
    cluster.machines = network
    hosts = {machine: network.add(machine) for machine in (*STORES, *LOADERS)}
    network.introduce()
    folder = cluster.folder / "store"
    store = "--store", folders.write(folder, [hosts[each] for each in STORES], in_place=True)
    for machine in STORES:
        for role, port in folders.PORTS.items():
            state_dir = cluster.folder / f"{role}-{machine}"
            argv = [*cluster.command, "store", role, str(folder / hosts[machine])]
            argv += ["--state-dir", str(state_dir)]
            entry = {"role": role, "name": machine, "address": f"{hosts[machine]}:{port}"}
            pid = cluster.run_node(role, machine, argv).pid
            cluster.nodes.append(
                Node.described({**entry, "state_dir": state_dir, "argv": argv, "pid": pid})
            )
    addresses = {name: f"{hosts[name]}:7400" for name in LOADERS}
    init = "init", "--loaders", ",".join(addresses.values()), *store
    wait_for(lambda: not cluster.run(*init, check=False).returncode, "the whole store")
    for name, address in addresses.items():
        cluster.start("loader", name, address, *store)


def leaders(cluster: LocalCluster) -> list[Node]:
    """The leading loader, the store's primary, and the etcd member on the primary's machine."""
    import psycopg  # Other benchmarks need no extra.

    url = (cluster.folder / "store" / folders.LOADERS / "url").read_text().strip()
    with psycopg.connect(url, target_session_attrs="read-write") as connection:
        host = connection.info.host
    on_primary = [node for node in cluster.nodes if node.address.startswith(f"{host}:")]
    return [cluster.node(cluster.json("status")["loader"]), *on_primary]
