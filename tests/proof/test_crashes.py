"""Which tracebacks a trial takes for a crash."""

import pytest

from ringserve.loader.replicated import members
from ringserve.proof.trial import shows_a_crash


@pytest.mark.parametrize(
    ("folder", "source", "is_crash"),
    [
        ("postgres-db1", "/opt/ringserve/lib/patroni/ha.py", False),
        ("postgres-db1", members.__file__, True),
        ("agent-h1", "/usr/lib/python3/threading.py", True),
    ],
)
def test_only_patronis_own_tracebacks_are_excused(tmp_path, folder, source, is_crash):
    log = tmp_path / folder / "node.log"
    log.parent.mkdir()
    log.write_text(f'Traceback (most recent call last):\n  File "{source}", line 1, in run\n')
    assert shows_a_crash(log) == is_crash
