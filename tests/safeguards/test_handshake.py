"""Each check of the handshake, alone."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ringserve.protocol.handshake import Identity, RejectedError

CLUSTER = SimpleNamespace(id="ours")
LOADER = Identity(CLUSTER, "loader", "l")
AGENT = Identity(CLUSTER, "agent", "h1")
REFUSALS = {
    "version": ({"version": 0}, "wire version 0"),
    "cluster": ({"cluster_id": "theirs"}, "another cluster"),
    "credential": ({"role": "operator", "purpose": "operator"}, "does not hold a credential"),
    "dialler": ({"purpose": "operator"}, "may not open"),
    "listener": ({"purpose": "ring"}, "may not open"),
}


@pytest.mark.parametrize("wrong", REFUSALS)
def test_a_greeting_is_refused_for_its(wrong):
    hello, certificate = AGENT.hello("control"), {"subject": ((("commonName", "agent"),),)}
    assert LOADER.check(hello, certificate, dialled=None) == hello
    change, reason = REFUSALS[wrong]
    with pytest.raises(RejectedError, match=reason):
        LOADER.check(replace(hello, **change), certificate, dialled=None)


def test_a_credential_for_one_name_serves_no_other():
    certificate = {"subject": ((("commonName", "agent"),), (("userId", "h1"),))}
    hello = AGENT.hello("control")
    assert LOADER.check(hello, certificate, dialled=None) == hello
    with pytest.raises(RejectedError, match="agent h2 holds the credential of agent h1"):
        LOADER.check(replace(hello, name="h2"), certificate, dialled=None)
