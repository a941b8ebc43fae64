"""A gateway whose core carries only 500 tokens a second, so that a test can fill it."""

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


def restart_slowed(cluster, name):
    gateway = cluster.node(name)
    gateway.argv[1 : gateway.argv.index("gateway")] = ["-c", SLOWED]
    cluster.restart(gateway)
