import numpy as np
import numpy.typing as npt

_Words = npt.NDArray[np.int64]

VERSION: int

def work(model: _Words, steps: _Words, rows: int, progress: _Words, /) -> None: ...
