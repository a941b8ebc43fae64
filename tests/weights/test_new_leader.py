"""A loader that has just begun to lead does not tell nodes that it lacks the weights."""

from unittest.mock import Mock

from ringserve.loader.shell import LoaderNode
from ringserve.protocol.weights import Share, Shares
from tests.loader.world import PIN


def test_a_leader_takes_no_link_for_weights_until_it_knows_what_it_offers():
    shell, early, later = Mock(), Mock(), Mock()
    sharing = shell._leadership.core.sharing
    sharing.own = Shares()
    LoaderNode._supply(shell, early)
    early.close.assert_called_once()
    sharing.own = Shares((Share(1, "model", PIN),))
    LoaderNode._supply(shell, later)
    shell._courier.take.assert_called_once_with(later)
