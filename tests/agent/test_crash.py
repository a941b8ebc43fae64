"""An agent that stops for a bug says why."""

import subprocess
import sys

CRASH = """
import logging, os, time
from ringserve.system import logs
from ringserve.host.agent.shell import _fail_hard

logs.FLUSH_S = 60
write = os.write
os.write = lambda *what: time.sleep(0.05) or write(*what)  # The log's thread is behind.
logging.basicConfig(handlers=[logs.JsonLog("agent", "h1")])
_fail_hard(None, {"message": "Exception in callback", "exception": ValueError("the cause")})
"""


def test_the_cause_of_a_crash_in_a_callback_reaches_the_log():
    done = subprocess.run([sys.executable, "-c", CRASH], capture_output=True, text=True)
    assert done.returncode == 1 and "ValueError: the cause" in done.stderr
