"""The fastest build of `_kernel.c` that this processor runs. All builds give the same bits."""

import importlib
from typing import TYPE_CHECKING

from ringserve.backends.llama import _kernel

BUILDS = ("_kernel", "_kernel_avx2", "_kernel_avx512", "_kernel_avx512_bf16")[: _kernel.BUILDS]

if TYPE_CHECKING:
    kernel = _kernel
else:
    kernel = importlib.import_module(f"{__package__}.{BUILDS[_kernel.FASTEST - 1]}")
