"""Nodes with a slower core or a shorter lease, so that a test can reach their limits."""

from ringserve.proof.local import alive, wait_for

SLOWED = """
import sys, time
from ringserve.cli import main
from ringserve.gateway.site import Site

def text(self, instruction, write=Site.text):
    until = time.thread_time() + 0.002
    while time.thread_time() < until:
        pass
    write(self, instruction)

Site.text = text
sys.exit(main())
"""
"""Its core carries only 500 tokens a second."""
SHORT_LEASES = """
import sys
from ringserve.protocol import lease
lease.LEASE_S, lease.WAIT_S, lease.WAITS = {0}, 1, {0} + 2
from ringserve.cli import main
sys.exit(main())
"""


def restart_slowed(cluster, name):
    gateway = cluster.node(name)
    gateway.argv[1 : gateway.argv.index("gateway")] = ["-c", SLOWED]
    cluster.restart(gateway)


def shorten_leases(cluster, seconds):
    """Each gateway stops in order, and so gives up the lease that it has."""
    for gateway in cluster.role("gateway"):
        gateway.process.terminate()
        wait_for(lambda each=gateway: not alive(each.process), "the gateway to stop")
    loader = cluster.node("loader")
    loader.argv[1 : loader.argv.index("loader")] = ["-c", SHORT_LEASES.format(seconds)]
    for node in loader, *cluster.role("gateway"):
        cluster.restart(node)
