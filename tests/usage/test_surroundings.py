"""A gateway's wrong clock, and a backup to a mount point."""

from ringserve.backends.answer import Finish
from ringserve.protocol.control import Current
from ringserve.protocol.usage import Delivery
from tests.gateway.rig import SERVING, Rig, load
from tests.usage.books import NOW


def test_a_gateway_whose_clock_says_1970_dates_usage_by_the_loaders():
    rig = Rig(load(1, a=SERVING))
    rig.call("from_loader", Current(rig.now - 0.1, unix_time=NOW))
    rig.ask()
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    assert rig.opens[0].began == rig.sent[Delivery][0].began == NOW


def test_a_backup_to_a_mount_point_says_what_to_do(cluster):
    refused = cluster.run("backup", "/dev/shm", check=False)
    assert refused.returncode and "name a new folder inside it" in refused.stderr
