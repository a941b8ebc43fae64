"""Turns prompts into ids, with the model's own tokenizer and chat template.

Only the template can write a control token: a special token, one that frames a turn, or one that
the folder guards. Where a request spells one, it stays text, so that a message cannot forge
another's turn. Nothing else about the prompt changes. The exceptions forge nothing: the assistant's
own thinking, and results of its calls that a client has wrapped in their tags itself.

A template that cuts or joins texts may make a control token out of a request's pieces, and a
normalizer out of other characters. Such a chat is refused.
"""

import functools
import itertools
import json
import re
import secrets
from collections import Counter
from collections.abc import Callable, Container, Sequence
from typing import Any
from weakref import WeakValueDictionary

from msgspec.structs import replace
from tokenizers import Tokenizer

from ringserve.backends.features import (
    MARKERS,
    RESULT_TAGS,
    CallFormat,
    Chat,
    Features,
    Sampling,
    ThinkTags,
)
from ringserve.backends.interface import ModelError, Pin, PromptError
from ringserve.backends.prompts import checked_ids
from ringserve.backends.sampling.sampler import pack
from ringserve.backends.text.files import TextFiles
from ringserve.backends.text.parts import PartTokenizer
from ringserve.backends.text.template import FILES, ChatTemplate, load_template
from ringserve.backends.text.vocabulary import VOCABULARY_FILES, Vocabulary
from ringserve.rows import TokenIds

_TAG = r"<[^<>\s]{1,64}>|\[[^][\s]{1,64}\]"
_HIDDEN = "77310482915063728194650372819465"
"""Stands for a spelling while the template runs, which may sort or cut it. So it is no secret: to
spell it gains a request only plain text."""
_BLUNT = "\ue000"
"""A character that is in no control token."""


class LlamaTokenizer:
    random_seed = True
    can_continue = can_score = limits_thinking = True

    def __init__(self, checkpoint: TextFiles) -> None:
        self.vocabulary = vocabulary = Vocabulary(checkpoint)
        self._plain = PartTokenizer(vocabulary.tokenizer, vocabulary.size, {})
        self.silent_tokens: tuple[int, ...] | None = vocabulary.silent_tokens
        self.pads_text: bool = vocabulary.tokenizer.decoder.decode(["▁a"]) == "a"
        self.template = load_template(checkpoint, vocabulary)
        self.features: Features | None = self
        self.has_chat = self.template is not None
        self.call_format: CallFormat | None = self.template.call_format if self.template else None
        frames_turns = self.template.frames_turns() if self.template else lambda _: False
        self._control = {
            added.content: token
            for token, added in vocabulary.added.items()
            if added.special or (_looks_like_markup(added.content) and frames_turns(added.content))
        }
        literals = self.template.literals if self.template else ""
        self.think_tags = vocabulary.think_tags(literals)
        guarded = _guarded(vocabulary, literals)
        self._always_hidden = set(guarded)
        self._control |= guarded
        spellings = sorted(self._control, key=len, reverse=True)
        self._spelling = re.compile("|".join(map(re.escape, spellings)) or "(?!)")
        self._normalized = [n for n, t in self._control.items() if vocabulary.added[t].normalized]
        self._template_tags = {*re.findall(_TAG, literals), *self.think_tags, *RESULT_TAGS}
        signs = {sign for each in spellings for sign in re.findall(r"[^\w\s]", each)[:1]}
        self._sign = re.compile("|".join(map(re.escape, signs)) or "(?!)")
        """Matches a character of each control token."""
        self._secret = secrets.token_hex(16)
        self._hidden = re.compile(f"{_HIDDEN}[hH]([0-9]{{1,9}})[hH]")
        self._silent_markers = any(
            a.special and a.content in MARKERS for a in vocabulary.added.values()
        )

    def prove(self, where: object) -> None:
        """Raise `ModelError` if the template fails even on the simplest chats."""
        if not self.has_chat:
            return
        question = ("user", "Hello")
        try:
            try:
                self.chat([question])
            except PromptError:
                self.chat([("system", "Be brief."), question])
        except PromptError as error:
            raise ModelError(f"the chat template in {where} cannot be used: {error}") from error

    def warm_up(self) -> None:
        """Build now what would otherwise hold up every stream when some chat first needs it."""
        if self.has_chat:
            _ = self._renamed

    def chat(self, messages: Sequence[tuple[str, str]]) -> TokenIds:
        return self.conversation(Chat.of(messages))

    def conversation(self, chat: Chat) -> TokenIds:
        if self.template is None:
            raise PromptError("this model has no chat template; use /v1/completions")
        messages = [
            self._hide(message, _own_tags(before, message, self.think_tags))
            for before, message in itertools.pairwise([{}, *chat.messages])
        ]
        tools, variables = self._hide([chat.tools, chat.variables], ())
        chat = replace(chat, messages=messages, tools=tools, variables=variables)
        text = self.template.render(chat)
        self._refuse_forgery(self.template, chat, text)
        if _HIDDEN not in text:
            self._refuse_look_alikes(text)
            return self.text(text, chat.add_special_tokens)
        # Give the template's control tokens their secret names, and the request its spellings back.
        text = self._spelling.sub(lambda match: self._secret_name(match[0]), text)
        text = self._hidden.sub(self._shown, text)
        return self._renamed.ids(text, chat.add_special_tokens)

    def text(self, text: str, add_special_tokens: bool = True) -> TokenIds:
        return self._plain.ids(text, add_special_tokens)

    def ids(self, ids: Sequence[int]) -> TokenIds:
        return checked_ids(ids, self.vocabulary.size)

    def decode(self, ids: Sequence[int]) -> str:
        known = self.ids(ids).tolist()
        return str(self.vocabulary.tokenizer.decode_batch([known], skip_special_tokens=False)[0])

    def pieces(self, ids: Sequence[int]) -> list[str]:
        return [self.vocabulary.tokenizer.id_to_token(token) or "" for token in ids]

    def spelling(self, token: int) -> tuple[bytes, str]:
        added = self.vocabulary.added.get(token)
        return (b"", added.content) if added else (self.vocabulary.piece_bytes(token), "")

    def special_tokens(self, texts: Sequence[bytes]) -> tuple[int, ...]:
        spelled = (name for text in texts for name in self._spelling.findall(text.decode()))
        tokens = {self._control[name] for name in spelled} - {*self.vocabulary.end_tokens}
        return tuple(sorted(token for token in tokens if self.vocabulary.added[token].special))

    def sampler(self, sampling: Sampling, prompt_tokens: int, min_tokens: int) -> bytes:
        for param in ("logit_bias", "stop_token_ids"):
            try:
                self.ids(list(getattr(sampling, param)))
            except PromptError as error:
                raise PromptError(f"`{param}`: {error}", param) from None
        if not self._silent_markers:
            sampling = replace(sampling, spell_markers=False)
        return b"" if sampling == Sampling() else pack(sampling, prompt_tokens, min_tokens)

    def _hide(self, value: Any, kept: Container[str]) -> Any:
        def hidden(found: re.Match[str]) -> str:
            if found[0] in kept and found[0] not in self._always_hidden:
                return found[0]
            return f"{_HIDDEN}h{self._control[found[0]]}h"

        return _with_texts(value, functools.partial(self._spelling.sub, hidden))

    def _shown(self, hidden: re.Match[str]) -> str:
        token = self.vocabulary.added.get(int(hidden[1]))
        return token.content if token and token.content in self._control else hidden[0]

    def _refuse_forgery(self, template: ChatTemplate, chat: Chat, text: str) -> None:
        """Render the chat again from texts that no edit can turn into a control token."""

        def blunted(own: str) -> str:
            if not self._sign.search(own):
                return own
            # The template may look for its own tags, and write other tokens if it finds them.
            parts = re.split(f"({_TAG})", own)
            kept = self._template_tags
            return "".join(p if p in kept else self._sign.sub(_BLUNT, p) for p in parts)

        given = [chat.messages, chat.tools, chat.variables]
        messages, tools, variables = blunt = _with_texts(given, blunted)
        if blunt == given:
            return
        harmless = replace(chat, messages=messages, tools=tools, variables=variables)
        own = Counter(self._spelling.findall(template.render(harmless)))
        for token in Counter(self._spelling.findall(text)) - own:
            raise PromptError(f"the model's chat template would make {token} of this chat's text")

    def _refuse_look_alikes(self, text: str) -> None:
        """Some tokens are looked for only after a normalizer has folded case or width."""
        normalizer = self.vocabulary.tokenizer.normalizer
        if not (normalizer and self._normalized):
            return
        folded = normalizer.normalize_str(text)
        for token in self._normalized:
            if folded.count(token) > text.count(token):
                raise PromptError(f"the model's tokenizer would make {token} of this chat's text")

    def _secret_name(self, spelling: str) -> str:
        return f"<{self._secret}c{self._control[spelling]}>"

    @functools.cached_property
    def _renamed(self) -> PartTokenizer:
        """A copy that knows control tokens only by secret names."""
        written = json.loads(self.vocabulary.tokenizer.to_str())
        for entry in written["added_tokens"]:
            if entry["content"] in self._control:
                entry["content"] = self._secret_name(entry["content"])
        _forget_spellings(written["model"], self._control, self._secret_name)
        copy = Tokenizer.from_str(json.dumps(written))
        real_ids = {entry["content"]: entry["id"] for entry in written["added_tokens"]}
        added = copy.get_added_tokens_decoder()
        changed = {token: real_ids[entry.content] for token, entry in added.items()}
        return PartTokenizer(copy, self.vocabulary.size, changed)


_IN_USE = WeakValueDictionary[object, LlamaTokenizer]()


def shared_tokenizer(checkpoint: TextFiles, pin: Pin) -> LlamaTokenizer:
    """Generations with the same files share one, since building it stops a gateway's streams."""
    read = [
        name for name in (*VOCABULARY_FILES, *FILES.values()) if checkpoint.file(name) is not None
    ]
    key = pin.rules, pin.date, *((name, pin.digests[name]) for name in read)
    if not (tokenizer := _IN_USE.get(key)):
        tokenizer = LlamaTokenizer(checkpoint)
        tokenizer.warm_up()
        _IN_USE[key] = tokenizer
    return tokenizer


def _guarded(vocabulary: Vocabulary, literals: str) -> dict[str, int]:
    """The tokens that the folder says a chat must not spell, as `transformers` reads that."""
    listed = vocabulary.settings.get("chat_control_tokens")
    sanitize = vocabulary.settings.get("sanitize_control_tokens")

    def is_guarded(name: str, special: bool) -> bool:
        if sanitize and special:
            return True
        if isinstance(listed, list):
            return name in listed
        return bool(sanitize) and name in literals and not name.isspace()

    added = vocabulary.added.items()
    return {each.content: token for token, each in added if is_guarded(each.content, each.special)}


def _with_texts(value: Any, change: Callable[[str], str]) -> Any:
    if isinstance(value, str):
        return change(value)
    if isinstance(value, list):
        return [_with_texts(item, change) for item in value]
    if isinstance(value, dict):
        return {change(key): _with_texts(item, change) for key, item in value.items()}
    return value


def _own_tags(
    before: dict[str, Any], message: dict[str, Any], think_tags: ThinkTags
) -> tuple[str, ...]:
    """The control tokens that a message may spell, which templates look for in it."""
    if message["role"] == "assistant":
        return think_tags
    if message["role"] != "user" or before.get("role") != "assistant":
        return ()
    text = message["content"].strip()
    wrapped = text.startswith(RESULT_TAGS[0]) and text.endswith(RESULT_TAGS[1])
    called = "tool_calls" in before or "<tool_call>" in before["content"]
    return RESULT_TAGS if wrapped and called else ()


def _forget_spellings(
    model: dict[str, Any], control: Container[str], rename: Callable[[str], str]
) -> None:
    """Rename control tokens in the vocabulary too, so that no merge of text can make one."""

    def new_name(piece: str) -> str:
        return rename(piece) if piece in control else piece

    if isinstance(model["vocab"], list):
        model["vocab"] = [[new_name(piece), score] for piece, score in model["vocab"]]
        return
    model["vocab"] = {new_name(piece): token for piece, token in model["vocab"].items()}
    model["unk_token"] = model["unk_token"] and new_name(model["unk_token"])
    model["merges"] = [
        (left, right)
        for left, right in model.get("merges", [])
        if not (left in control or right in control or left + right in control)
    ]


def _looks_like_markup(token: str) -> bool:
    """Added tokens may also be plain words or runs of spaces, which any text may hold."""
    return len(token) > 2 and token[0] in "<[" and token.rstrip()[-1] in ">]"
