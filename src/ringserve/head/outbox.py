"""Joins the tokens of several microbatches into one message for each gateway.

With many gateways, each has about one token in a microbatch, and a message costs far more than its
token. A first or last token is never held back, and no message passes the tokens before it.
"""

from ringserve.protocol.sessions import HeadToGateway, Tokens

FEW_GATEWAYS = 8
GATEWAY_S = 0.003
"""Tokens wait up to this long for each gateway beyond a few, and for one gap at most."""


class Outbox:
    def __init__(self) -> None:
        self.held: dict[int, Tokens] = {}
        self._due_at = 0.0

    def pass_on(
        self, messages: list[tuple[int, HeadToGateway]], gateways: int, gap_s: float, now: float
    ) -> list[tuple[int, HeadToGateway]]:
        """Take a head's new messages, and return those that leave now."""
        held, leaving = self.held, list[tuple[int, HeadToGateway]]()
        for gateway, message in messages:
            if type(message) is not Tokens or message.cached or any(t[4] for t in message.tokens):
                if gateway in held:
                    leaving.append((gateway, held.pop(gateway)))
                leaving.append((gateway, message))
            elif gateway in held:
                held[gateway].tokens.extend(message.tokens)
            else:
                held[gateway] = message
        if held and now >= self._due_at:
            self._due_at = now + min(GATEWAY_S * (gateways - FEW_GATEWAYS), gap_s)
            leaving += held.items()
            held.clear()
        return leaving
