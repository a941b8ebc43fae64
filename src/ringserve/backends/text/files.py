"""What templates and tokenizers read of a model, whatever its family."""

from pathlib import Path
from typing import Any, Protocol

from ringserve.backends.interface import Pin

TOKENIZER = "tokenizer.json"
GENERATION_CONFIG = "generation_config.json"


class TextFamily(Protocol):
    @property
    def tokenizer_class(self) -> str: ...

    @property
    def ignores_declared_class(self) -> bool: ...


class TextConfig(Protocol):
    @property
    def family(self) -> TextFamily: ...

    @property
    def vocab_size(self) -> int: ...


class TextFiles(Protocol):
    folder: Path
    pin: Pin | None

    @property
    def config(self) -> TextConfig: ...

    def file(self, name: str) -> bytes | None:
        """Return a file's checked bytes, or None for an optional file that the model lacks."""

    def object(self, name: str) -> dict[str, Any]: ...
