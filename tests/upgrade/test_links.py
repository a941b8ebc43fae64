"""Links between nodes of two releases."""

import asyncio
import sys

import msgspec
import pytest
import uvloop
from msgspec.structs import replace

from ringserve import __version__
from ringserve.proof.local import HANG_S
from ringserve.proof.plans import ring
from ringserve.protocol import credentials, link
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.handshake import WITHIN_A_RING, Identity, LinkError, RejectedError
from ringserve.protocol.operator import Failure, Wait

LATER = "0.100.0"


class Later(Identity):
    def hello(self, purpose):
        return replace(super().hello(purpose), software=LATER)


Unknown = msgspec.defstruct("Unknown", [], tag=True)
Longer = msgspec.defstruct("Wait", [("generation", int), ("new", str)], tag=True)


@pytest.fixture(scope="module")
def keys(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    credentials.issue(folder)
    Settings("c", ("localhost:7400",)).write(folder)
    return Cluster(folder)


def heard(listener, dialler, purpose, *messages):
    """The first message that the listener takes, and the first that the dialler gets back."""

    async def converse(theirs):
        theirs.send(await theirs.receive(msgspec.msgpack.Decoder(Wait), refusal=Failure))

    async def run():
        serving = asyncio.create_task(link.serve(listener, there, converse))
        try:
            ours = await link.dial(dialler, link.advertised(there, None), purpose)
            for message in messages:
                ours.send(message)
            return [await ours.receive(msgspec.msgpack.Decoder(Wait | Failure)) for _ in messages]
        finally:
            serving.cancel()

    with link.bind("127.0.0.1:0") as there:
        return uvloop.run(run())


def test_a_later_release_s_new_field_is_ignored_and_its_new_request_refused(keys):
    ends = Identity(keys, "loader", "old"), Later(keys, "operator", "new")
    refusal, answer = heard(*ends, "operator", Unknown(), Longer(7, "unknown"))
    assert f"the loader runs ringserve {__version__}" in refusal.message
    assert answer == Wait(7)


@pytest.mark.parametrize(
    ("sender", "message"), [(Identity, Unknown()), (Later, Longer("seven", ""))]
)
def test_any_other_strange_message_still_ends_the_link(keys, sender, message):
    with pytest.raises(LinkError, match="the link closed"):
        heard(Identity(keys, "loader", "a"), sender(keys, "operator", "b"), "operator", message)


@pytest.mark.parametrize("purpose", WITHIN_A_RING)
@pytest.mark.parametrize("kinds", [(Identity, Later), (Later, Identity)])
def test_hosts_of_two_releases_have_no_link_within_a_ring(keys, kinds, purpose):
    ends = (kind(keys, "agent", name) for kind, name in zip(kinds, ("h1", "h2"), strict=True))
    with pytest.raises(RejectedError, match=f"runs ringserve {LATER} and .* must run one release"):
        heard(*ends, purpose)


def test_a_later_command_may_unload_but_its_plan_is_refused(cluster):
    cluster.up(plan := cluster.plan(ring("east", "h1", 12)))
    later = f"import ringserve; ringserve.__version__ = '{LATER}'; import ringserve.__main__"

    def run(*words):
        command = cluster.spawn([sys.executable, "-c", later, *words, "--cluster", cluster.folder])
        return "".join(command.communicate(timeout=HANG_S))

    assert "use that release's command" in run("load", plan, "--force")
    assert "generation 1 is retired" in run("unload", 1)
