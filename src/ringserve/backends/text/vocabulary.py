"""A folder's tokens, as `transformers` builds them: their ids, their bytes, and which ones end.

tokenizer.json is not the whole truth. For some tokenizer classes `transformers` keeps only its
vocabulary and merges, and it adds the tokens that the other files name. A prompt that is tokenized
in another way than the model's publisher tested gives another answer, with no sign of it.
"""

import json
import os
import re
from typing import Any

from tokenizers import AddedToken, Tokenizer

from ringserve.backends import folder as files
from ringserve.backends.features import THINK, THOUGHT, ThinkTags
from ringserve.backends.interface import ModelError
from ringserve.backends.text.files import GENERATION_CONFIG, TOKENIZER, TextFiles

# One text at a time has no use for a thread on every core.
os.environ.setdefault("TOKENIZERS_PARALLELISM", "false")

TOKENIZER_CONFIG = "tokenizer_config.json"
SPECIAL_TOKENS = "special_tokens_map.json"
ADDED_TOKENS = "added_tokens.json"
VOCABULARY_FILES = (
    files.CONFIG,
    GENERATION_CONFIG,
    TOKENIZER,
    TOKENIZER_CONFIG,
    SPECIAL_TOKENS,
    ADDED_TOKENS,
)
"""All that `Vocabulary` reads."""

_STANDARD = [f"{name}_token" for name in ("bos", "eos", "unk", "sep", "pad", "cls", "mask")]
_KNOWN = frozenset(
    """
    added_tokens_decoder additional_special_tokens extra_special_tokens
    model_specific_special_tokens add_prefix_space legacy chat_template tokenizer_class
    add_bos_token add_eos_token backend clean_up_tokenization_spaces errors from_slow is_local
    local_files_only max_len max_length model_input_names model_max_length name_or_path
    pad_to_multiple_of pad_token_type_id padding_side processor_class response_schema
    response_template sp_model_kwargs spaces_between_special_tokens special_tokens_map_file stride
    tokenizer_file tool_parser_type trim_offsets truncation_side truncation_strategy use_fast
    use_default_system_prompt vocab_size chat_control_tokens sanitize_control_tokens
    """.split()  # noqa: SIM905
)
"""Settings that are read here, or with which `transformers` gives the same ids."""
_AS_WRITTEN = ("TokenizersBackend", "PreTrainedTokenizer")
THINK_TAGS = (
    (THINK, THOUGHT),
    ("[THINK]", "[/THINK]"),
    ("<thinking>", "</thinking>"),
    ("<thought>", "</thought>"),
    ("<reasoning>", "</reasoning>"),
    ("<seed:think>", "</seed:think>"),
    ("<|START_THINKING|>", "<|END_THINKING|>"),
    ("<|begin_of_thought|>", "<|end_of_thought|>"),
)
_OF_THINKING = re.compile("think|thought|reason", re.IGNORECASE)
_END_OF_TEXT = "<|endoftext|>"
_REBUILT = {
    "LlamaTokenizer": {"unk_token": "<unk>", "bos_token": "<s>", "eos_token": "</s>"},
    "GPT2Tokenizer": dict.fromkeys(["unk_token", "bos_token", "eos_token"], _END_OF_TEXT),
    "Qwen2Tokenizer": dict.fromkeys(["unk_token", "eos_token", "pad_token"], _END_OF_TEXT),
}
"""The classes that replace most of tokenizer.json, and the tokens that they name by default."""
_QWEN_WORDS = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*"
    r"|\s*[\r\n]+|\s+(?!\S)|\s+"
)


class Vocabulary:
    def __init__(self, checkpoint: TextFiles) -> None:
        self._checkpoint = checkpoint
        self.size = checkpoint.config.vocab_size
        self.settings = checkpoint.object(TOKENIZER_CONFIG)
        self.named: dict[str, str] = {}
        """What a template knows as `bos_token` and the like."""
        written = checkpoint.object(TOKENIZER)
        try:
            self.tokenizer = self._build(written)
        except (ModelError, KeyboardInterrupt):
            raise
        except BaseException as error:  # On a malformed file, the library may even panic.
            raise ModelError(f"the tokenizer in {checkpoint.folder} is broken: {error}") from error
        self.added: dict[int, AddedToken] = self.tokenizer.get_added_tokens_decoder()
        decoder = json.dumps(written.get("decoder"), ensure_ascii=False)
        self._byte_level = '"ByteLevel"' in decoder
        if not self._byte_level and '"▁"' not in decoder:
            raise self._error(TOKENIZER, f"the decoder {decoder} is not supported")
        self.end_tokens = self._end_tokens()
        self.silent_tokens = tuple(
            token
            for token, added in sorted(self.added.items())
            if added.special
            and not (token in self.end_tokens or _OF_THINKING.search(added.content))
        )
        """Special tokens with no text. Without its tags, a thought would run into its answer."""

    def think_tags(self, template_text: str) -> ThinkTags:
        """The pair that the template spells, or else one that has a token, or else the first.

        A model may have been taught to think long after its vocabulary was made.
        """
        names = {added.content for added in self.added.values()}
        return max(
            THINK_TAGS, key=lambda tags: (any(t in template_text for t in tags), tags[0] in names)
        )

    def piece_bytes(self, token: int) -> bytes:
        to_bytes = _byte_level if self._byte_level else _sentence_piece
        return to_bytes(self.tokenizer.id_to_token(token) or "")

    def texts(self) -> list[bytes]:
        """Return each id's bytes. End tokens, silent ones and those that only pad have none."""
        texts = list(map(self.piece_bytes, range(self.size)))
        for token, added in self.added.items():
            if token < self.size and (added.special or self._byte_level):
                texts[token] = added.content.encode()
        textless = {*self.end_tokens, *self.silent_tokens}
        return [b"" if token in textless else text for token, text in enumerate(texts)]

    def _end_tokens(self) -> list[int]:
        """The tokenizer's end token, and those at which `generate` in `transformers` stops."""
        listed = self._checkpoint.object(GENERATION_CONFIG).get("eos_token_id")
        if listed is None:
            listed = self._checkpoint.object(files.CONFIG).get("eos_token_id")
        found = [self.tokenizer.token_to_id(self.named.get("eos_token", ""))]
        found += listed if isinstance(listed, list) else [listed]
        return sorted({each for each in found if isinstance(each, int) and 0 <= each < self.size})

    def _build(self, written: dict[str, Any]) -> Tokenizer:
        checkpoint = self._checkpoint
        kind = self._class(written)
        if kind in ("GPT2Tokenizer", "Qwen2Tokenizer") and not _is_bytes(written):
            problem = f"{kind} would drop text, since this vocabulary is not of bytes"
            raise self._error(TOKENIZER, problem)
        special_tokens = checkpoint.object(SPECIAL_TOKENS)
        settings: dict[str, Any] = _REBUILT.get(kind, {}) | self.settings
        listed = settings.get("added_tokens_decoder")
        if listed is None:
            if settings.get("additional_special_tokens") and not settings.get(
                "extra_special_tokens"
            ):
                special_tokens.pop("additional_special_tokens", None)
            settings |= special_tokens
        named, extra = _special_tokens(settings)
        self.named = {name: token.content for name, token in named.items()}
        special = [*named.values(), *extra]
        if listed is None:
            listed = self._listed_elsewhere(written, {token.content for token in special})
        if kind in _REBUILT:
            _rebuild(kind, written, settings)
        # Some files carry these from training, and would cut prompts without a word.
        tokenizer = Tokenizer.from_str(json.dumps(written | {"truncation": None, "padding": None}))
        self._add(tokenizer, {int(token): _added(entry) for token, entry in listed.items()})
        present = {token.content for token in tokenizer.get_added_tokens_decoder().values()}
        tokenizer.add_tokens([token for token in special if token.content not in present])
        if kind == "Qwen2Tokenizer":
            tokenizer.add_tokens([AddedToken(token.content, special=True) for token in special])
        if checkpoint.pin is None:
            self._check(kind, written, tokenizer)
        return tokenizer

    def _class(self, written: dict[str, Any]) -> str:
        """The class that `AutoTokenizer` picks."""
        family = self._checkpoint.config.family
        config = self._checkpoint.object(files.CONFIG)
        declared = self.settings.get("tokenizer_class") or config.get("tokenizer_class") or ""
        kind: str = declared.removesuffix("Fast")
        if not kind or family.ignores_declared_class:
            return family.tokenizer_class
        return "TokenizersBackend" if kind == "LlamaTokenizer" and _is_bytes(written) else kind

    def _listed_elsewhere(self, written: dict[str, Any], special: set[str]) -> dict[int, Any]:
        listed = {
            token: {"content": content, "special": content in special}
            for content, token in self._checkpoint.object(ADDED_TOKENS).items()
        }
        return listed | {entry["id"]: entry for entry in written.get("added_tokens", [])}

    def _add(self, tokenizer: Tokenizer, listed: dict[int, AddedToken]) -> None:
        present = set(map(repr, tokenizer.get_added_tokens_decoder().values()))
        missing = [added for _, added in sorted(listed.items()) if repr(added) not in present]
        for added in missing:
            if added.content in self.named.values():
                added.special = True
        tokenizer.add_tokens(missing)
        for token, added in listed.items():
            found = tokenizer.token_to_id(added.content)
            if found != token and self._checkpoint.pin is None:
                problem = f"{added.content} is listed as token {token}, but would be {found}"
                raise self._error(TOKENIZER_CONFIG, problem)

    def _check(self, kind: str, written: dict[str, Any], tokenizer: Tokenizer) -> None:
        if kind not in (*_AS_WRITTEN, *_REBUILT):
            advice = f"TokenizersBackend would take {TOKENIZER} as it is"
            raise self._error(
                TOKENIZER_CONFIG, f"the tokenizer_class {kind} is not supported; {advice}"
            )
        asked = {key: value for key, value in self.settings.items() if value is not False}
        known = _KNOWN | {key for key in asked if key.endswith("_token")}
        files.refuse_unknown(self._checkpoint.folder / TOKENIZER_CONFIG, asked, known)
        if not isinstance(self.settings.get("chat_control_tokens") or [], list):
            raise self._error(TOKENIZER_CONFIG, "chat_control_tokens is not a list")
        if written["model"].get("dropout"):
            raise self._error(TOKENIZER, "dropout would tokenize a prompt at random")
        if (count := tokenizer.get_vocab_size(with_added_tokens=False)) > self.size:
            raise self._error(TOKENIZER, f"it has {count} tokens, but vocab_size is {self.size}")

    def _error(self, name: str, problem: str) -> ModelError:
        return ModelError(f"{self._checkpoint.folder / name}: {problem}")


def _is_bytes(written: dict[str, Any]) -> bool:
    return '"ByteLevel"' in json.dumps([written["decoder"], written.get("pre_tokenizer")])


def _special_tokens(settings: dict[str, Any]) -> tuple[dict[str, AddedToken], list[AddedToken]]:
    """The special tokens that have a name, and the others."""
    extra = settings.get("extra_special_tokens") or settings.get("additional_special_tokens") or []
    named = {name: settings.get(name) for name in _STANDARD}
    named |= {
        name: token
        for name, token in settings.items()
        if name.endswith("_token") and isinstance(token, str | dict)
    }
    named |= settings.get("model_specific_special_tokens") or {}
    if isinstance(extra, dict):
        named |= extra
        extra = settings.get("additional_special_tokens") or []
    tokens = {name: _added(token, special=True) for name, token in named.items() if token}
    return tokens, [_added(token, special=True) for token in extra]


def _added(entry: str | dict[str, Any], **changes: bool) -> AddedToken:
    fields: dict[str, Any] = {"content": entry} if isinstance(entry, str) else dict(entry)
    fields.update(changes)
    kept = ("content", "single_word", "lstrip", "rstrip", "normalized", "special")
    return AddedToken(**{key: value for key, value in fields.items() if key in kept})


def _rebuild(kind: str, written: dict[str, Any], settings: dict[str, Any]) -> None:
    """Change tokenizer.json's content to what this class makes of it."""
    pieces = kind == "LlamaTokenizer"
    prefix_space = settings.get("add_prefix_space")
    if prefix_space is None:
        prefix_space = pieces
    written["added_tokens"] = []
    written["normalizer"] = {"type": "NFC"} if kind == "Qwen2Tokenizer" else None
    written["model"] = {
        "type": "BPE",
        "vocab": written["model"]["vocab"],
        "merges": written["model"]["merges"],
        "fuse_unk": pieces,
        "byte_fallback": pieces,
    }
    if pieces:
        scheme = "always" if settings.get("legacy") else "first"
        written["pre_tokenizer"] = {
            "type": "Metaspace",
            "replacement": "▁",
            "prepend_scheme": scheme if prefix_space else "never",
            "split": False,
        }
        decoders = [
            {"type": "Replace", "pattern": {"String": "▁"}, "content": " "},
            {"type": "ByteFallback"},
            {"type": "Fuse"},
            {"type": "Strip", "content": " ", "start": int(prefix_space), "stop": 0},
        ]
        written["decoder"] = {"type": "Sequence", "decoders": decoders}
        return
    byte_level = {"type": "ByteLevel", "add_prefix_space": prefix_space, "trim_offsets": True}
    written["pre_tokenizer"] = byte_level
    written["decoder"] = byte_level
    if kind == "Qwen2Tokenizer":
        words = {"type": "Split", "pattern": {"Regex": _QWEN_WORDS}, "behavior": "Isolated"}
        steps = [words | {"invert": False}, byte_level | {"use_regex": False}]
        written["pre_tokenizer"] = {"type": "Sequence", "pretokenizers": steps}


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
