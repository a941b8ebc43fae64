"""The model's own tokenizer and chat template, and each token's bytes."""

import functools
import json
import os
import re
import secrets
from collections.abc import Sequence
from typing import Any, NoReturn

import jinja2
import tokenizers
from jinja2.sandbox import ImmutableSandboxedEnvironment

from ringserve.backends import folder as files
from ringserve.backends.interface import ModelError, PromptError
from ringserve.backends.llama import checkpoint as names
from ringserve.backends.llama.checkpoint import Checkpoint
from ringserve.backends.prompts import LONE_SURROGATE, checked_ids
from ringserve.rows import TokenIds

# One text at a time has no use for a thread on every core.
os.environ.setdefault("TOKENIZERS_PARALLELISM", "false")


class LlamaTokenizer:
    random_seed = True

    def __init__(self, checkpoint: Checkpoint) -> None:
        self._checkpoint = checkpoint
        self._source = checkpoint.file(names.TOKENIZER) or b""
        self._tokenizer = self._parse()
        self._added = self._tokenizer.get_added_tokens_decoder()
        special = [token.content for token in self._added.values() if token.special]
        choices = "|".join(map(re.escape, sorted(special, key=len, reverse=True)))
        self._special = re.compile(f"({choices or '(?!)'})")
        settings = checkpoint.object(names.SPECIAL_TOKENS) | checkpoint.object(
            names.TOKENIZER_CONFIG
        )
        self._named = {
            name: token["content"] if isinstance(token, dict) else token
            for name in ("bos_token", "eos_token", "unk_token", "pad_token")
            if (token := settings.get(name))
        }
        self._template = _compile(checkpoint, settings.get("chat_template"))
        self.has_chat = self._template is not None

    def chat(self, messages: Sequence[tuple[str, str]]) -> TokenIds:
        """A message that spells a special token stays text, so it cannot forge another's turn."""
        hidden: dict[str, str] = {}

        def hide(match: re.Match[str]) -> str:
            return hidden.setdefault(match[0], f"\ue000{secrets.token_hex(16)}\ue000")

        text = self._render([(role, self._special.sub(hide, text)) for role, text in messages])
        if not hidden:
            return self._checked(_encode(self._tokenizer, text))
        ids: list[int] = []
        for index, piece in enumerate(self._special.split(text)):
            for spelling, mark in hidden.items():
                piece = piece.replace(mark, spelling)
            ids += _encode(self._tokenizer if index % 2 else self._literal, piece)
        return self._checked(ids)

    def text(self, text: str) -> TokenIds:
        return self._checked(_encode(self._tokenizer, text, add_special_tokens=True))

    def ids(self, ids: Sequence[int]) -> TokenIds:
        return self._checked(ids)

    def texts(self) -> list[bytes]:
        """Return each id's bytes. Special tokens, and ids that only pad the model, have none."""
        decoder = json.dumps(json.loads(self._source).get("decoder"), ensure_ascii=False)
        if '"ByteLevel"' in decoder:
            to_bytes = _byte_level
        elif '"▁"' in decoder:
            to_bytes = _sentence_piece
        else:
            path = self._checkpoint.folder / names.TOKENIZER
            raise ModelError(f"{path}: the decoder {decoder} is not supported")
        texts = []
        for token in range(self._checkpoint.config.vocab_size):
            if added := self._added.get(token):
                texts.append(b"" if added.special else added.content.encode())
            else:
                texts.append(to_bytes(self._tokenizer.id_to_token(token) or ""))
        return texts

    def end_tokens(self) -> list[int]:
        found = {self._tokenizer.token_to_id(self._named.get("eos_token", ""))}
        for name in (files.CONFIG, names.GENERATION_CONFIG):
            listed = self._checkpoint.object(name).get("eos_token_id")
            found.update(listed if isinstance(listed, list) else [listed])
        known = range(self._checkpoint.config.vocab_size)
        return sorted(token for token in found if isinstance(token, int) and token in known)

    def _checked(self, ids: Sequence[int]) -> TokenIds:
        return checked_ids(ids, self._checkpoint.config.vocab_size)

    def _render(self, messages: Sequence[tuple[str, str]]) -> str:
        if self._template is None:
            raise PromptError("this model has no chat template; use /v1/completions")
        try:
            return self._template.render(
                messages=[{"role": role, "content": content} for role, content in messages],
                add_generation_prompt=True,
                tools=None,
                documents=None,
                **self._named,
            )
        except Exception as error:  # A template is a program, and can raise anything.
            raise PromptError(f"the model's chat template refuses this chat: {error}") from error

    @functools.cached_property
    def _literal(self) -> tokenizers.Tokenizer:
        tokenizer = self._parse()
        tokenizer.encode_special_tokens = True
        return tokenizer

    def _parse(self) -> tokenizers.Tokenizer:
        try:
            tokenizer = tokenizers.Tokenizer.from_buffer(self._source)
        except ValueError as error:
            raise ModelError(f"{self._checkpoint.folder / names.TOKENIZER}: {error}") from error
        # Some files carry these from training, and would cut prompts without a word.
        tokenizer.no_truncation()
        tokenizer.no_padding()
        return tokenizer


def _encode(
    tokenizer: tokenizers.Tokenizer, text: str, add_special_tokens: bool = False
) -> list[int]:
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise PromptError(LONE_SURROGATE) from error
    # Unlike `encode`, this releases the interpreter lock.
    [encoding] = tokenizer.encode_batch_fast([text], add_special_tokens=add_special_tokens)
    return list(encoding.ids)


def _compile(checkpoint: Checkpoint, configured: Any) -> jinja2.Template | None:
    """Compile as transformers does, but with no clock: an answer may not depend on the date."""
    environment = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]
    )
    environment.globals["raise_exception"] = _raise_exception
    environment.filters["tojson"] = functools.partial(json.dumps, ensure_ascii=False)
    del environment.globals["lipsum"], environment.filters["random"]
    try:
        if (data := checkpoint.file(names.CHAT_TEMPLATE)) is not None:
            configured = data.decode("utf-8-sig")
        elif isinstance(configured, list):
            configured = {entry["name"]: entry["template"] for entry in configured}["default"]
        return environment.from_string(configured) if configured else None
    except (jinja2.TemplateError, UnicodeDecodeError, KeyError, TypeError) as error:
        raise ModelError(f"the chat template in {checkpoint.folder} is broken: {error}") from error


def _raise_exception(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)


_UNPRINTABLE = [*range(33), *range(127, 161), 173]
_BYTE_OF = {256 + index: byte for index, byte in enumerate(_UNPRINTABLE)}


def _byte_level(piece: str) -> bytes:
    try:
        return piece.translate(_BYTE_OF).encode("latin-1")
    except UnicodeEncodeError:
        return piece.encode()


def _sentence_piece(piece: str) -> bytes:
    if match := re.fullmatch("<0x([0-9A-F]{2})>", piece):
        return bytes.fromhex(match[1])
    return piece.replace("▁", " ").encode()
