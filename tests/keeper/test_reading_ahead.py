"""Weights are read ahead only into memory that the host can spare."""

import pytest

from ringserve.backends.registry import backend_named
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.stage.loading import read_ahead
from ringserve.host.stage.messages import ReadAhead
from ringserve.system import host_memory
from ringserve.system.errors import RingserveError
from ringserve.system.linux import Descriptor, memory_file


def test_a_host_that_is_short_of_memory_refuses_to_read_ahead(tmp_path, monkeypatch):
    write_model(tmp_path, 4, 1)
    job = ReadAhead(str(tmp_path), backend_named("stand-in").pin(tmp_path, {}), (0, 3), {})
    memory = Descriptor(memory_file("weights"))
    assert read_ahead(job, memory.number).weight_bytes
    monkeypatch.setattr(host_memory, "available_and_total", lambda: (10**9, 10**11))
    with pytest.raises(RingserveError, match="no room for the weights") as refusal:
        read_ahead(job, memory.number)
    assert refusal.type is RingserveError, "a `ModelError` would blame the weights"
