"""The `ringserve` command.

Each command is a module of this package, with `add_arguments(parser)` and `run(args)`: that of its
name, or `operations`. Only the chosen one is imported, which keeps HTTP and SQL out of agents.
"""

import argparse
import importlib
import io
import os
import signal
import sys
from typing import NoReturn

from ringserve import __version__
from ringserve.cli.terminal import json_results, plain, show_result
from ringserve.protocol.plan.values import suggestion
from ringserve.system import store_url
from ringserve.system.errors import OptionError, RingserveError

COMMANDS = {
    "up": "run a whole cluster on this machine",
    "deploy": "install a cluster on many machines, under systemd",
    "init": "create a cluster's journal and credentials",
    "recover": "go on after most copies of the log are lost",
    "backup": "copy a running cluster's store",
    "credentials": "export or rotate the cluster's credentials",
    "store": "set up and run a replicated store",
    "loader": "run a loader",
    "agent": "run a host's agent",
    "gateway": "run an HTTP gateway",
    "plan": "write a plan from a table of hosts, or a manifest of its model",
    "check": "validate a plan and compare it with the running one",
    "load": "journal a plan and place it",
    "unload": "retire one generation",
    "promote": "let a canary replace the older generations, or change its share",
    "abort": "end a canary",
    "rollback": "load an earlier plan and its weights again",
    "replace": "move one host's stages to another host",
    "drain": "take hosts or rings out for maintenance",
    "undrain": "put hosts or rings back into service",
    "forget": "stop waiting for a node that is gone for good",
    "status": "show loads, stages and what is wrong",
    "page": "open the live page on this machine",
    "history": "list every load",
    "usage": "report rows, tokens and results",
    "slow": "slow one stage down, to rehearse a fault",
    "stand-in": "write a stand-in model folder",
    "reference": "answer requests in one process, with no ring",
    "chat": "talk to the model in a terminal",
    "batch": "answer a file of requests as flex work",
    "bench": "run a benchmark workload",
    "simulate": "run the real cores through seeded faults, on a fake clock",
    "drill": "inject faults under load, and check every promise",
}
OPERATIONS = "unload rollback promote abort replace drain undrain forget slow"

TIMED_OUT = 124
"""The exit status after `--timeout`, as with timeout(1)."""


class TimedOut(KeyboardInterrupt):
    """`--timeout` ends the waiting just as Ctrl-C does."""


class _Parser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        message = store_url.without_passwords(message)
        if "--json" in sys.argv:
            show_result(True, {"error": message})
        super().error(message)


def _time_out(*_: object) -> NoReturn:
    raise TimedOut


def _fail(args: argparse.Namespace, message: str, status: int) -> NoReturn:
    message = store_url.without_passwords(message)
    if "--json" in sys.argv and not json_results:
        show_result(True, {"error": message, **args.known_so_far})
    print("\n".join(map(plain, f"ringserve: {message}".split("\n"))), file=sys.stderr)
    sys.exit(status)


def _parse(parser: argparse.ArgumentParser, words: list[str], args: argparse.Namespace) -> None:
    try:
        parser.parse_args(words, args)
    except RingserveError as error:  # From an option's type.
        raise OptionError(str(error)) from error


def main() -> None:
    # BLAS threads would cost every node memory, and make forking stages unsafe.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Or a child Python would import from the working directory, which may be a model's folder.
    os.environ["PYTHONSAFEPATH"] = "1"
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    parser = _Parser(
        prog="ringserve",
        description="Serve one large language model across many hosts. Start with `ringserve up`.",
    )
    parser.add_argument("--version", action="version", version=__version__)
    commands = parser.add_subparsers(metavar="COMMAND", required=True)
    for name, summary in COMMANDS.items():
        commands.add_parser(name, help=summary, description=summary)
    word = sys.argv[1] if sys.argv[1:] else "--help"
    if word not in COMMANDS and not word.startswith("-"):
        parser.error(f"unknown command {word!r}; {suggestion(word, COMMANDS)}")
    # A command puts in `known_so_far` what the JSON of an error should have besides.
    args = argparse.Namespace(known_so_far={}, give_up_s=None)
    try:
        if command := commands.choices.get(word):  # Ctrl-C may come during the slow import.
            name = "operations" if word in OPERATIONS.split() else word.replace("-", "_")
            module = importlib.import_module(f"{__name__}.{name}")
            command.set_defaults(run=module.run, subcommand=word)
            module.add_arguments(command)
        _parse(parser, sys.argv[1:] or [word], args)
        if args.give_up_s:
            signal.signal(signal.SIGALRM, _time_out)
            signal.setitimer(signal.ITIMER_REAL, args.give_up_s)
        args.run(args)
        signal.setitimer(signal.ITIMER_REAL, 0)
    except BrokenPipeError:
        # The reader, such as `head`, has had enough. Python would flush again at exit.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(141)
    except (RingserveError, OSError) as error:
        _fail(args, str(error), 2 if isinstance(error, OptionError) else 1)
    except UnicodeEncodeError as error:
        # Not refused beforehand, since a path may be any bytes.
        if words := [word for word in sys.argv[1:] if error.object[error.start] in word]:
            shown = os.fsencode(words[0]).decode(errors="backslashreplace")
            if shown != words[0]:
                _fail(args, f"'{shown}' is not UTF-8; check the terminal's encoding", 2)
        raise
    except TimedOut:
        args.known_so_far["timed_out"] = True
        _fail(args, f"timed out after {args.give_up_s:g} s; a saved change goes on", TIMED_OUT)
    except KeyboardInterrupt:
        if "--json" in sys.argv and not json_results:
            show_result(True, {"error": "interrupted; a saved change goes on", **args.known_so_far})
        sys.exit(130)
