"""Recognises the turns of a conversation, and its answers, by their text, so that gateways agree.

These hashes only guide routing. A collision can cost a cache hit, but never an answer, because the
head compares the tokens themselves.
"""

from collections.abc import Sequence
from itertools import accumulate

from msgspec import Struct, msgpack
from xxhash import xxh3_64_intdigest

from ringserve.backends.features import THOUGHT
from ringserve.gateway.api.request import Ask

PREFIX_BYTES = 4096
"""Conversations that share this much of their opening have one home, where it stays cached."""
OPENING_SIZE = 1024
"""How many characters or ids of a plain prompt stand for its opening."""
GREETING_SIZE = 256
"""Exchanges of so many characters in all may be the same in many conversations."""
CHARACTERS_A_TOKEN = 5
ENDING_SIZE = 256
"""An answer is known by this many characters up to its end. A long one is thus found in a history
that the client has cut or changed. A short one, such as "Yes", needs what came before it too."""
ENDING_MESSAGES = 4
INSTRUCTING = "system", "developer"
TAIL_SIZE = 4 * ENDING_SIZE
"""How much of a message's end is read for those characters, since white space does not count."""


class Conversation(Struct, frozen=True, gc=False):
    key: int
    """A hash of the tenant, the cache salt and all that precedes the first answer, past any
    greeting. It is the same in all later turns."""
    prefix: int
    """A hash of the start of what precedes any answer."""
    earlier_rows: int
    """A guess at the length of the earlier turns. It is 0 in a first turn."""
    last_answer: int = 0
    """The `answer_key` of its last assistant message, or 0 if it has none."""
    session: int | None = None
    """A hash of the tenant and the `session_id`."""
    earlier_key: int = 0
    """The `key` that its last turn had, if that ended within the greeting."""


def recognise(tenant: str, ask: Ask) -> Conversation:
    roles = [role for role, _ in ask.messages]
    said = [at for at, role in enumerate(roles) if role == "assistant"]
    # A greeting by the assistant may precede the user's first message, and ends no opening.
    asked = roles.index("user") if "user" in roles else len(roles)
    answers = [at for at in said if at > asked]
    # A client whose turn was refused may send an empty message in the answer's place.
    given = [at for at in answers if ask.messages[at][1] or _call_id(ask, at)]
    starts = [0, *accumulate(len(content) for _, content in ask.messages)]
    telling = next((at for at in answers if starts[at + 1] - starts[asked] > GREETING_SIZE), None)

    def text_before(end: int | None) -> bytes:
        """Joined, since an encoded length ahead of the text would hide a shared prefix."""
        texts = tenant, ask.cache_salt.hex(), *(content for _, content in ask.messages[:end])
        return "\0".join(texts).encode() + msgpack.encode(ask.prompt[:OPENING_SIZE])

    return Conversation(
        xxh3_64_intdigest(opening := text_before(telling)),
        xxh3_64_intdigest((text_before(answers[0]) if answers else opening)[:PREFIX_BYTES]),
        starts[given[-1] + 1] // CHARACTERS_A_TOKEN if given else 0,
        _key_of_message(tenant, ask, said[-1]) if said else 0,
        _hash(tenant, ask.session.hex()) if ask.session else None,
        xxh3_64_intdigest(text_before(answers[-1])) if answers and not telling else 0,
    )


def answer_key(tenant: str, before: Sequence[tuple[str, str]], content: str, call_id: str) -> int:
    """The same for an answer as it is given, and as a client sends it back.

    Clients trim white space, drop reasoning, and write their instructions and a call's arguments
    afresh. So none of those count, and an answer with calls is known by the id of the first.
    """
    if call_id:
        return _hash(tenant, "", call_id)
    turns = (text for role, text in before[-ENDING_MESSAGES:] if role not in INSTRUCTING)
    texts = [*turns, content]
    words = (word for text in texts for word in text[-TAIL_SIZE:].split(THOUGHT)[-1].split())
    return _hash(tenant, "".join(words)[-ENDING_SIZE:])


def _key_of_message(tenant: str, ask: Ask, at: int) -> int:
    return answer_key(tenant, ask.messages[:at], ask.messages[at][1], _call_id(ask, at))


def _call_id(ask: Ask, at: int) -> str:
    calls = ask.extras.chat.messages[at].get("tool_calls") if ask.extras.chat else None
    return str(calls[0]["id"]) if calls else ""


def _hash(*texts: str) -> int:
    return xxh3_64_intdigest(msgpack.encode(texts))
