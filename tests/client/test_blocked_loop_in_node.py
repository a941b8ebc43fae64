"""The example for Node does not take its own pause for a gateway's silence."""

import subprocess

import pytest

from tests.client.scripted import DONE, SILENT_S, event
from tests.client.stock import ASK, NODE, node_argv

pytestmark = NODE
BLOCKS_ITS_LOOP = """
    const block = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1500);
    const real = fetch;
    globalThis.fetch = (url, init) => (url.endsWith("%s") && %s, real(url, init));
"""


@pytest.mark.parametrize("during", ["a probe", "a stream"])
def test_time_in_which_the_caller_blocks_its_own_loop_is_no_silence(script, during):
    if during == "a probe":
        script.steps = [2.5 * SILENT_S, [event(1), event(2), DONE, b""]]
        blocker = BLOCKS_ITS_LOOP % ("/live", "queueMicrotask(block)")
    else:
        script.steps = [[event(1), 0.6 * SILENT_S, DONE, b""], event(2)]
        blocker = BLOCKS_ITS_LOOP % ("/completions", "setTimeout(setImmediate, 400, block)")
    *node, program = node_argv(script.urls, ASK, SILENT_S)
    done = subprocess.run([*node, blocker + program], capture_output=True, text=True, timeout=60)
    assert (done.stdout, script.ids) == ("12", [None]), done.stderr
