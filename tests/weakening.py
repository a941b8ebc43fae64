"""Changes one line of a function, to show that a search or a simulation then fails."""

import inspect
import sys
import textwrap


def weaken(monkeypatch, owner, name, text, instead):
    function = getattr(owner, name)
    source = textwrap.dedent(inspect.getsource(function))
    assert source.count(text) == 1
    made = {}
    exec(source.replace(text, instead), vars(sys.modules[function.__module__]), made)
    monkeypatch.setattr(owner, name, made[name])
