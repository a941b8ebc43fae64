"""The Tessaly example, which `up` runs when it is given no plan."""

from importlib.resources import files
from pathlib import Path

from ringserve.backends.stand_in import write_model
from ringserve.system.files import write_durably

LAYERS = 96
SEED = 7


def write_example(cluster_folder: Path) -> Path:
    """Return the example's plan. One that is there already may be edited, so it stays."""
    plan = cluster_folder / "example" / "tessaly.toml"
    if not plan.exists():
        write_model(plan.parent / "models" / f"v{SEED}", LAYERS, SEED)
        write_durably(plan, files("ringserve").joinpath("examples/tessaly.toml").read_bytes())
    return plan
