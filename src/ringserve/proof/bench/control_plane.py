"""Three loaders on the replicated store, for the fault `lose-control-plane`."""

from contextlib import closing

from ringserve.log.etcd import folders, member
from ringserve.log.etcd.client import Client, Credential
from ringserve.proof.local import LocalCluster, Node, wait_for
from ringserve.proof.machines import Network

STORES = ("db1", "db2", "db3")
LOADERS = ("l1", "l2", "l3")


def deploy(cluster: LocalCluster, network: Network) -> None:
    """Start the store and the loaders, on six machines, as the deployment guide does."""
    member.etcd_program()
    cluster.machines = network
    hosts = {machine: network.add(machine) for machine in (*STORES, *LOADERS)}
    network.introduce()
    folder = cluster.folder / "store"
    store = "--store", folders.write(folder, [hosts[each] for each in STORES], in_place=True)
    for machine in STORES:
        address = f"{hosts[machine]}:{folders.ETCD_PORT}"
        cluster.start_command("etcd", machine, address, "store", "etcd", folder / hosts[machine])
    addresses = {name: f"{hosts[name]}:7400" for name in LOADERS}
    init = "init", "--loaders", ",".join(addresses.values()), *store
    wait_for(lambda: not cluster.run(*init, check=False).returncode, "the whole store")
    for name, address in addresses.items():
        cluster.start("loader", name, address, *store)


def leaders(cluster: LocalCluster) -> list[Node]:
    """The leading loader, and the member that leads etcd."""
    credential = Credential(cluster.folder / "store" / folders.LOADERS / "loader")

    def leads(node: Node) -> bool:
        host = node.address.partition(":")[0]
        with closing(Client(credential, [host], folders.ETCD_PORT)) as etcd:
            status = etcd.ask("maintenance/status")
        return bool(status.get("leader") == status["header"]["member_id"])

    leader = wait_for(lambda: next(filter(leads, cluster.role("etcd")), None), "etcd's leader")
    return [cluster.node(cluster.json("status")["loader"]), leader]
