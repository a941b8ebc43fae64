"""With many gateways, a head joins each one's tokens into fewer messages."""

from ringserve.head.outbox import FEW_GATEWAYS, Outbox
from ringserve.protocol.sessions import Ended, Tokens
from tests.head.ring import RING

GAP_S = 0.18


def token(session, index, finish=0):
    return Tokens(RING, [(session, index, 7, b"a", finish)], {} if index else {session: 0})


def play(gateways, seconds=10):
    """Every microbatch has a token for each. Return the messages a second, and the longest wait."""
    outbox, messages, waits = Outbox(), 0, []
    for step in range(1, round(seconds / 0.015)):
        made = [(gateway, token(gateway, step)) for gateway in range(gateways)]
        for _, message in outbox.pass_on(made, gateways, GAP_S, step * 0.015):
            indexes = [each[1] for each in message.tokens]
            assert indexes == list(range(indexes[0], step + 1))
            messages += 1
            waits.append((step - indexes[0]) * 0.015)
    return messages / gateways / seconds, max(waits)


def test_many_gateways_get_one_message_a_round_and_no_token_waits_longer():
    per_s, longest_s = play(96)
    assert per_s <= 1.05 / GAP_S and longest_s <= GAP_S + 1e-9


def test_with_few_gateways_nothing_waits():
    assert play(FEW_GATEWAYS)[1] == 0


def test_a_first_or_last_token_or_an_end_leaves_at_once_behind_what_was_held():
    for urgent in token(2, 0), token(1, 3, finish=1), Ended(RING, 1, "lost"):
        outbox = Outbox()
        assert outbox.pass_on([(0, token(1, 1))], 96, GAP_S, 1)
        assert not outbox.pass_on([(0, token(1, 2)), (5, token(9, 2))], 96, GAP_S, 1.01)
        assert outbox.pass_on([(0, urgent)], 96, GAP_S, 1.02) == [(0, token(1, 2)), (0, urgent)]
        assert outbox.pass_on([], 96, GAP_S, 1.25) == [(5, token(9, 2))]
