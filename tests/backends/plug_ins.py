"""Installs a small back end as a plug-in."""

import json

from ringserve.backends.stand_in import write_model

OWN_MEMORY = """
from msgspec.structs import replace
from ringserve.backends.stand_in.backend import StandIn

class Outside:
    settings_table = "outside"
    verify, load, tokenizer = StandIn().verify, StandIn().load, StandIn.tokenizer

    def pin(self, folder, settings):
        return replace(StandIn().pin(folder, settings), backend="outside")
"""


def install(tmp_path, plug_in):
    (tmp_path / "outside.py").write_text(plug_in)
    (info := tmp_path / "outside-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: outside\nVersion: 1\n")
    (info / "entry_points.txt").write_text("[ringserve.backends]\noutside = outside:Outside\n")
    write_model(tmp_path / "model", 3, 1)
    config = {"model_type": "outside", "num_hidden_layers": 3}
    (tmp_path / "model/config.json").write_text(json.dumps(config))
