"""Recognises the turns of one conversation from their text alone, so that gateways agree.

These hashes only guide routing. A collision can cost a cache hit, but never an answer, because the
head compares the tokens themselves.
"""

from msgspec import Struct, msgpack
from xxhash import xxh3_64_intdigest

from ringserve.api.request import Ask

PREFIX_BYTES = 4096
"""Conversations that share this much of their opening have one home, where it stays cached."""
OPENING_SIZE = 1024
"""How many characters or ids of a plain prompt stand for its opening."""
CHARACTERS_A_TOKEN = 5


class Conversation(Struct, frozen=True, gc=False):
    key: int
    """A hash of the tenant, the cache salt and all that precedes the first answer."""
    prefix: int
    """A hash of the start of that."""
    earlier_rows: int
    """A guess at the length of the earlier turns. It is 0 in a first turn."""
    is_apart: bool = False

    def apart(self, generation: int) -> "Conversation":
        """The same, with a home of its own for those turns that are tied to this generation."""
        key = self.key if self.is_apart else xxh3_64_intdigest(self.key.to_bytes(8), generation)
        return Conversation(key, self.prefix, self.earlier_rows, is_apart=True)


def recognise(tenant: str, ask: Ask) -> Conversation:
    roles = [role for role, _ in ask.messages]
    # A greeting by the assistant may precede the user's first message, and is no answer.
    asked = roles.index("user") if "user" in roles else len(roles)
    answers = [at for at in range(asked, len(roles)) if roles[at] == "assistant"]
    opening = ask.messages[: answers[0]] if answers else ask.messages
    history = ask.messages[: answers[-1] + 1] if answers else ()
    # Joined, since an encoded length ahead of the text would hide a shared prefix.
    text = "\0".join([tenant, ask.cache_salt.hex(), *(content for _, content in opening)]).encode()
    text += msgpack.encode(ask.prompt[:OPENING_SIZE])
    earlier = sum(len(content) for _, content in history)
    return Conversation(
        xxh3_64_intdigest(text),
        xxh3_64_intdigest(text[:PREFIX_BYTES]),
        earlier // CHARACTERS_A_TOKEN,
    )
