"""What a model back end provides."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

from msgspec import UNSET, Struct, UnsetType

from ringserve.backends.features import Features
from ringserve.errors import RingserveError
from ringserve.rows import Rows, Table, TokenIds

Token = tuple[int, bytes, bool | int]
"""An id, its text in UTF-8 (perhaps part of a character), and whether it ends the answer.

In place of that truth value, `Finish.FAILED` or `Finish.RETRY` says that there is no token.
"""


class ModelError(RingserveError):
    """A model folder is missing, unreadable or not the pinned one. Trying again will not help."""


class PromptError(RingserveError):
    """The model cannot take this prompt."""

    def __init__(self, message: str, param: str | None = None, unsupported: bool = False) -> None:
        """`param` is the request's field that is at fault, if that is not the prompt as a whole."""
        super().__init__(message)
        self.param = param
        self.unsupported = unsupported


class Pin(Struct, frozen=True):
    """Everything that decides a generation's answers, by content."""

    backend: str
    arithmetic: str
    """The back end's version, and whatever else must match for results to be bit-identical."""
    layers: int
    row_bytes: int
    digests: dict[str, str]
    """A digest of each tensor, and of each file that matters, such as the tokenizer's."""
    context_tokens: int | None = None
    """The model's own limit, if it has one."""
    load_s: float = 0
    """About how long a stage takes to start."""
    can_slow: bool = False
    """Whether slices honour `slowdown`."""
    cache_rows: int | None = None
    """The default for a plan's `cache_rows`, if the usual one would take too much memory."""
    date: str | UnsetType = UNSET
    """The day that a chat template takes for today, as YYYY-MM-DD, if the template asks."""


class Tokenizer(Protocol):
    random_seed: bool
    """Whether a request with no seed gets one of its own, instead of 0."""
    has_chat: bool = True
    """False for a model that takes only plain completions."""
    features: Features | None = None

    def chat(self, messages: Sequence[tuple[str, str]]) -> TokenIds:
        """Return the prompt for (role, content) pairs, or raise `PromptError`."""

    def text(self, text: str) -> TokenIds: ...

    def ids(self, ids: Sequence[int]) -> TokenIds:
        """Return the ids as given, or raise `PromptError` for one that the model lacks."""


class Slice(Protocol):
    """Contiguous layers with their cache."""

    def attach(self, data: bytes) -> None:
        """Take the attachment of a batch that is about to run. See `ringserve.attachments`."""

    def run(self, batches: Sequence[tuple[Table, Rows]]) -> list[list[Token]]:
        """Run the batches together, in order, as one pass through the layers.

        Rows are transformed in place, and the first slice fills them from the tables' tokens. A
        row's result must not depend on the other rows. The result has a list for each batch: empty
        but in the last slice, where it has a token for each row that is flagged `SAMPLE`.
        """

    def wait(self, started: float, rows: int, slowdown: float) -> None:
        """Return once the last `run`'s output may leave. Only a simulated device has to wait.

        The stage took the batches at `started`, by `clock.now`, and has since recorded them.
        """


class Backend(Protocol):
    settings_table: str
    """The name of this back end's table in a plan."""

    def pin(self, folder: Path, settings: Mapping[str, Any]) -> Pin:
        """Digest a whole model folder. Raise `ModelError` if it or a setting is wrong."""

    def check_device(self, device: str) -> None:
        """Raise `ModelError` if `load` would refuse this device on this host."""

    def memory_bytes(self, folder: Path, pin: Pin, layers: range, blocks: int) -> int:
        """About how much memory a slice takes once its cache is full, or 0 if that is unknown."""
        return 0

    def layer_cost(self, settings: Mapping[str, Any]) -> tuple[float, float] | None:
        """One layer's seconds for a step and for a row, if the settings state them.

        Only `check` uses this, to predict. The scheduler times the stages.
        """
        return None

    def verify(self, folder: Path, pin: Pin, layers: range) -> None:
        """Raise `ModelError` unless `load` would find the pinned bytes and arithmetic."""

    def load(
        self,
        folder: Path,
        pin: Pin,
        layers: range,
        *,
        blocks: int,
        device: str,
        settings: Mapping[str, Any],
    ) -> Slice:
        """Copy the slice's own tensors into memory, and verify those copies against the pin."""

    def tokenizer(self, folder: Path, pin: Pin) -> Tokenizer:
        """Load the pinned tokenizer and chat template. This reads no weights."""
