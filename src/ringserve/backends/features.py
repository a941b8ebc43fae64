"""What a back end may offer beyond plain chat. One that does not has such requests refused."""

from collections.abc import Sequence
from typing import Any, Literal, Protocol

from msgspec import Struct

from ringserve.rows import TokenIds

CallFormat = Literal["hermes", "llama3", "mistral", "mistral_args"]
"""How a model writes a tool call. `api.tool_calls` describes each."""

RULES = 9
"""The version of the rules for prompts, grammars and calls, which a generation pins. Raise it with
any change to `api` or `backends.llama` that changes an answer: see `registry.renewed`."""

THINK, THOUGHT = "<think>", "</think>"
"""What opens and closes most models' thinking."""
ThinkTags = tuple[str, str]
SPACE = " \t\r\n"
UNASKED = "unasked"
"""An effort that turns off a template's switch for thinking, but adds nothing to its prompt."""
CALL_TAGS = ("<tool_call>", "</tool_call>")
MARKERS = (*CALL_TAGS, "[TOOL_CALLS]", "[CALL_ID]", "[ARGS]")
SILENT_MARKER = "<|python_tag|>"
"""Llama 3.1 may begin a call with it. It has no text, so a grammar never sees it."""
RESULT_TAGS = ("<tool_response>", "</tool_response>")
"""What some clients put around a tool's result themselves."""

Logprob = tuple[bytes, float, str]
"""A token's bytes, its log probability, and its name if it is a special token with no bytes."""


class Chat(Struct, frozen=True, omit_defaults=True):
    """What `apply_chat_template` in `transformers` takes."""

    messages: list[dict[str, Any]]
    tools: list[dict[str, Any]] | None = None
    variables: dict[str, Any] = {}
    """The request's `chat_template_kwargs`."""
    add_generation_prompt: bool = True
    add_special_tokens: bool = False
    may_think: bool = True
    effort: str = ""
    """A `reasoning_effort` that turns thinking on. "default" leaves its degree to the template."""
    at_once: bool = False
    """A grammar leaves no room for thinking, so the prompt must not open any."""
    inline_thinking: bool = False
    """The client keeps thinking in `content`, with no opening tag if the prompt had that."""
    continue_final_message: bool = False
    continues_thinking: bool = False
    """The continued message ends in its block of thinking."""

    @property
    def begun(self) -> str:
        """The text that the answer continues."""
        return self.messages[-1]["content"] if self.continue_final_message else ""

    @property
    def begun_thought(self) -> str:
        return self.messages[-1].get("reasoning_content", "") if self.continues_thinking else ""

    @staticmethod
    def of(messages: Sequence[tuple[str, str]]) -> "Chat":
        return Chat([{"role": role, "content": text} for role, text in messages])


def no_result(call_id: str) -> dict[str, Any]:
    """Holds the place of a result that never came. An empty text would say that the tool ran."""
    return {"role": "tool", "content": "[no result]", "tool_call_id": call_id}


class ThinkingBudget(Struct, frozen=True):
    tokens: int
    """How many may come before the closing tag."""
    tags: ThinkTags
    opened: bool
    """The prompt ends within thinking."""
    closing: tuple[int, ...]
    """The ids of the closing tag."""
    lead: str = ""
    """The part of a tag in which a continued message ends."""


def opens_thinking(answer: str, opener: str) -> bool:
    """Whether the answer begins with the opening tag. A tag in any later place is text."""
    return answer.lstrip(SPACE).startswith(opener)


class Sampling(Struct, frozen=True, omit_defaults=True):
    """How tokens are picked, beyond `answer.Options`. Fields that a request has keep its names."""

    top_k: int = 0
    min_p: float = 0.0
    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0
    repetition_penalty: float = 1.0
    logit_bias: dict[int, float] = {}
    stop_token_ids: tuple[int, ...] = ()
    logprobs: int | None = None
    """How many of the likeliest tokens to report beside the chosen one."""
    grammar: str = ""
    """In llguidance's Lark dialect."""
    spell_markers: bool = False
    """The tokens that mark a tool call have their text even if they are special."""
    spelled_tokens: tuple[int, ...] = ()
    """Special tokens that have their text too, as when a stop string holds it."""
    thinking: ThinkingBudget | None = None


class Features(Protocol):
    """Each method raises `PromptError` for what the model cannot take."""

    call_format: CallFormat | None
    think_tags: ThinkTags = THINK, THOUGHT
    """Both have their text in every answer, even if they are special tokens."""
    silent_tokens: tuple[int, ...] | None = None
    """The special tokens that have no text unless a request asks for it. None refuses that."""
    can_continue: bool = False
    """Whether `conversation` honours `Chat.continue_final_message`."""
    pads_text: bool = False
    """Whether decoding removes a space from a text's start, as SentencePiece does."""
    can_score: bool = False
    """Whether the last slice answers rows that are flagged `SCORE`, as `Sampler` does."""

    def conversation(self, chat: Chat) -> TokenIds: ...

    def text(self, text: str, add_special_tokens: bool = True) -> TokenIds: ...

    def decode(self, ids: Sequence[int]) -> str: ...

    def pieces(self, ids: Sequence[int]) -> list[str]:
        """Return each token as the vocabulary spells it."""

    def spelling(self, token: int) -> tuple[bytes, str]:
        """Return a token's bytes or else its name, as in a `Logprob`. `can_score` needs it."""

    def special_tokens(self, texts: Sequence[bytes]) -> tuple[int, ...]:
        """Return the special tokens that these texts spell, but for those that end an answer."""

    def sampler(self, sampling: Sampling, prompt_tokens: int, min_tokens: int) -> bytes:
        """Return the `Options.sampler` that makes the last stage sample this way."""
