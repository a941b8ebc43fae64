"""Proves a load from this gateway: a real chat through the template, the tokenizer and each ring.

- The chat takes a client's whole path, so that no load replaces a working one while some gateway
  cannot reach its head, or while its template fails.
- A template must also pass on what the user said. One that drops it would answer every chat alike.
- The chat is fixed and greedy. The loader compares the answers of all gateways and rings, which
  shows up a host that computes differently.
- A model that cannot chat is proven with a plain completion, but never in place of one that can.
"""

from array import array
from dataclasses import dataclass, field
from random import Random

from msgspec.json import encode

from ringserve.backends.answer import Finish
from ringserve.backends.interface import Tokenizer
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import ID_BYTES, digest
from ringserve.gateway.api.prompt import Prompt, prepare
from ringserve.gateway.api.request import parse
from ringserve.gateway.instructions import Instruction, ToHead
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.protocol.control import OWN_TENANT, Trial
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Cancel, Ended, Open, Tokens

ANSWER_TOKENS = 3
"""Enough for decode steps that read the KV cache. On a deep ring each takes seconds."""
RETRY_S = 5.0
_OPTIONS = {"max_tokens": ANSWER_TOKENS, "ignore_eos": True, "temperature": 0, "seed": 0}
_ANY_CONTEXT = 1 << 20


def trial_prompt(tokenizer: Tokenizer, context_tokens: int, *, must_chat: bool) -> Prompt | str:
    """Return the prompt that proves a load, or the reason why the load cannot answer."""
    try:
        if tokenizer.has_chat and _check_template(tokenizer) + ANSWER_TOKENS <= context_tokens:
            return _chat(tokenizer, "Hello")
        if must_chat:
            cause = "no chat fits its context" if tokenizer.has_chat else "it has no chat template"
            return (
                f"{cause}, but the model that it would replace answers chats; "
                "if that is meant, unload that one first"
            )
        return _prepare(tokenizer, {"prompt": "Hello"}, context_tokens)
    except ApiError as error:
        return f"a trial request fails: {error}"


def _check_template(tokenizer: Tokenizer) -> int:
    """Raise unless first and later turns reach the model. Return a short chat's length."""
    for history in ((), ("Hello", "Hi")):
        one, other = (_chat(tokenizer, *history, text).tokens for text in ("Hello", "Tell me more"))
        if one.tobytes() == other.tobytes():
            raise ApiError("invalid_value", "the chat template leaves out the user's message")
    return len(_chat(tokenizer, "Hello").tokens)


def _chat(tokenizer: Tokenizer, *turns: str) -> Prompt:
    roles = ("user", "assistant")
    messages = [{"role": roles[at % 2], "content": text} for at, text in enumerate(turns)]
    return _prepare(tokenizer, {"messages": messages}, _ANY_CONTEXT)


def _prepare(tokenizer: Tokenizer, body: dict[str, object], context_tokens: int) -> Prompt:
    ask = parse(encode(body | _OPTIONS), chat=None)
    return prepare(ask, tokenizer, context_tokens, bytes(ID_BYTES))


@dataclass(eq=False, slots=True)
class _Attempt:
    prompt: Prompt
    session: int
    """0 once it has ended."""
    tokens: "array[int]" = field(default_factory=lambda: array("I"))
    retry_at: float = float("inf")


class Trials:
    def __init__(self, rings: Rings, random: Random, out: list[Instruction]) -> None:
        self._rings = rings
        self._random = random
        self._out = out
        self._prompts: dict[int, Prompt | str] = {}
        """By load id."""
        self._attempts: dict[RingId, _Attempt] = {}
        self.verdicts: dict[RingId, Trial] = {}

    def must_chat(self, model: str, before: float = float("inf")) -> bool:
        """Whether an older generation answers chats under this name."""
        return any(
            each.number < before
            and each.load.plan.name == model
            and each.tokenizer is not None
            and each.tokenizer.has_chat
            for each in self._rings.generations.values()
        )

    def prompt(self, generation: Generation) -> Prompt | str:
        load = generation.load
        if generation.tokenizer is None:
            return generation.problem
        if load.load_id not in self._prompts:
            must_chat = self.must_chat(load.plan.name, before=load.generation)
            self._prompts[load.load_id] = trial_prompt(
                generation.tokenizer, generation.context_tokens, must_chat=must_chat
            )
        return self._prompts[load.load_id]

    def review(self, now: float) -> None:
        """Begin the trials that are due, and forget those that the loader no longer asks for."""
        views = {view.id: view for view in self._rings.views.values() if view.on_trial}
        held = {generation.load.load_id for generation in self._rings.generations.values()}
        self._prompts = {key: prompt for key, prompt in self._prompts.items() if key in held}
        self.verdicts = {ring: trial for ring, trial in self.verdicts.items() if ring in views}
        self._attempts = {ring: each for ring, each in self._attempts.items() if ring in views}
        for view in views.values():
            attempt = self._attempts.get(view.id)
            if view.generation.tokenizer and (attempt is None or now >= attempt.retry_at):
                self._begin(view)

    def _begin(self, view: RingView) -> None:
        prompt = self.prompt(view.generation)
        if isinstance(prompt, str):
            self.verdicts[view.id] = Trial(view.id, problem=prompt)
        elif view.healthy:
            session = self._random.randrange(1, 1 << 63)
            self._attempts[view.id] = _Attempt(prompt, session)
            request = self._random.randbytes(ID_BYTES)
            tokens = prompt.tokens.tobytes()
            message = Open(
                view.id, session, request, OWN_TENANT, tokens, prompt.options, purpose="trial"
            )
            self._out.append(ToHead(view.head, message))

    def tokens(self, now: float, message: Tokens) -> bool:
        """Return whether there is a new verdict."""
        attempt = self._attempts.get(message.ring)
        if attempt is None or not attempt.session:
            return False
        for session, index, token, text, finish in message.tokens:
            if session != attempt.session or index != len(attempt.tokens):
                continue
            attempt.tokens.append(token)
            if finish >= Finish.FAILED:
                problem = f"a trial request fails: {text.decode(errors='replace')}"
                self.verdicts[message.ring] = Trial(message.ring, problem=problem)
                attempt.retry_at = now + RETRY_S
            elif finish:
                answer = digest(attempt.prompt.tokens.tobytes() + attempt.tokens.tobytes())
                self.verdicts[message.ring] = Trial(message.ring, answer)
            if finish:
                attempt.session = 0
                return True
        return False

    def ended(self, message: Ended) -> None:
        attempt = self._attempts.get(message.ring)
        if attempt is None or attempt.session != message.session:
            return
        del self._attempts[message.ring]
        if message.reason == "too_large":
            problem = "a trial request does not fit in the ring's cache"
            self.verdicts[message.ring] = Trial(message.ring, problem=problem)

    def ring_lost(self, view: RingView) -> None:
        attempt = self._attempts.get(view.id)
        if attempt and attempt.session:
            del self._attempts[view.id]
            self._out.append(ToHead(view.head, Cancel(view.id, attempt.session)))
