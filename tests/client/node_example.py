from pathlib import Path

EXAMPLE = Path(__file__).parents[2] / "examples/resuming.mjs"
