"""Takes each safeguard out of a copy of the package, and runs the test that must then fail.

The files in `table/` list the safeguards by name. A comment `# Safeguard: NAME` marks each in the
source, so it can move between files. The entry has the `text` that is the safeguard, which must
begin within `REACH_LINES` of the marker, what the code is `without` it, and the `test`. A safeguard
is caught only if that test passes on the whole copy, and fails an assertion on the changed one. A
crash or a hang is a miss: it shows that the change broke something, but not that any test looks at
the promise.
"""

import argparse
import itertools
import multiprocessing
import os
import re
import shutil
import sys
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from queue import SimpleQueue
from xml.etree import ElementTree

import hypothesis
import pytest

ROOT = Path(__file__).parents[2]
PACKAGE = ROOT / "src" / "ringserve"
TABLES = sorted(Path(__file__).with_name("table").glob("*.toml"))
HANG_S = 180
MARKER = re.compile(r"# Safeguard: (.+)\n")
REACH_LINES = 12
PART_SIZE = 8
ASSERTIONS = ("assert ", "AssertionError", "Failed: DID NOT RAISE")

# Starting Python and importing these would cost several times as much as most of the tests do.
_FORKS = multiprocessing.get_context("forkserver")
_FORKS.set_forkserver_preload(
    [
        "asyncio",
        "cryptography.x509",
        "hypothesis",
        "msgspec",
        "numpy",
        "psutil",
        "psycopg",
        "pytest",
    ]
)


@cache
def markers():
    """For each name, the files that mark it and where each marker ends."""
    found = {}
    for path in sorted(PACKAGE.rglob("*.py")):
        for marker in MARKER.finditer(path.read_text()):
            found.setdefault(marker[1], []).append((path.relative_to(PACKAGE), marker.end()))
    return found


@dataclass(frozen=True)
class Safeguard:
    name: str
    text: str
    without: str
    test: str

    def __str__(self):
        files = (str(file) for file, _ in markers().get(self.name, ()))
        return ": ".join([*files, self.name])

    def removed(self):
        """Return the safeguard's file, and that file's source without it."""
        places = markers().get(self.name, ())
        if len(places) != 1:
            raise LookupError(f"its marker is in the source {len(places)} times, not once")
        file, marked = places[0]
        source = (PACKAGE / file).read_text()
        start = source.find(self.text, marked)
        if start < 0 or source.count("\n", marked, start) > REACH_LINES:
            raise LookupError(
                f"its text does not follow its marker. If the code has changed, change its entry "
                f"in tests/safeguards/table to match: {self.text!r}"
            )
        return file, source[:start] + self.without + source[start + len(self.text) :]


@dataclass(frozen=True)
class Verdict:
    word: str
    """`caught`, `missed`, `skipped` (the test cannot run here) or `broken` (the entry is wrong)."""
    why: str = ""


def read(table):
    return [Safeguard(name, **entry) for name, entry in tomllib.loads(table.read_text()).items()]


def parts(safeguards):
    """Split the work so that it spreads evenly. Safeguards that share a test stay side by side."""
    ordered = sorted(safeguards, key=lambda safeguard: safeguard.test)
    return [ordered[first : first + PART_SIZE] for first in range(0, len(ordered), PART_SIZE)]


class Copy:
    """The package in a temporary folder, for one run of tests at a time."""

    def __init__(self, folder):
        self._folder, self._package = folder, folder / "src" / "ringserve"
        shutil.copytree(PACKAGE, self._package, ignore=shutil.ignore_patterns("__pycache__"))
        self._times = itertools.count(1)

    def verdicts(self, safeguards):
        """Pair each safeguard with its verdict."""
        objections = self._objections(sorted({safeguard.test for safeguard in safeguards}))
        return [(each, objections.get(each.test) or self._judge(each)) for each in safeguards]

    def _objections(self, tests):
        """Run tests on the unchanged copy, and give a verdict for each that does not pass."""
        ending, why = self._run(tests)
        if ending == "passed":
            return {}
        if half := len(tests) // 2:
            return self._objections(tests[:half]) | self._objections(tests[half:])
        if ending == "skipped":
            return {tests[0]: Verdict("skipped", why)}
        return {tests[0]: Verdict("broken", f"{tests[0]} fails with nothing taken out: {why}")}

    def _judge(self, safeguard):
        try:
            file, changed = safeguard.removed()
            compile(changed, file, "exec")
        except (LookupError, SyntaxError) as error:
            return Verdict("broken", str(error))
        path = self._package / file
        source = path.read_text()
        self._write(path, changed)
        try:
            ending, why = self._run([safeguard.test])
        finally:
            self._write(path, source)
        if ending == "failed" and why.startswith(ASSERTIONS):
            return Verdict("caught")
        how = "still passes" if ending == "passed" else f"fails, but no assertion does: {why}"
        return Verdict("missed", f"{safeguard.test} {how}")

    def _write(self, path, source):
        path.write_text(source)
        # Python trusts its bytecode for a file of the same size and the same whole second.
        os.utime(path, (0, next(self._times)))

    def _run(self, tests):
        """Return how the first test that did not pass ended, and why."""
        report = self._folder / "report.xml"
        report.unlink(missing_ok=True)
        process = _FORKS.Process(target=_run_pytest, args=(self._folder, report, tests))
        process.start()
        process.join()
        results = ElementTree.parse(report) if report.exists() else ElementTree.Element("none")
        for tag, ending in ("error", "error"), ("failure", "failed"), ("skipped", "skipped"):
            if (found := results.find(f".//testcase/{tag}")) is not None:
                return ending, found.get("message", "").partition("\n")[0]
        if process.exitcode:
            return "error", (self._folder / "output").read_text().strip()
        return "passed", ""


def _run_pytest(folder, report, tests):
    """The body of a fresh process. It and its children import the package from `folder`."""
    assert "ringserve" not in sys.modules
    os.chdir(ROOT)
    with (folder / "output").open("w") as output:
        os.dup2(output.fileno(), 1)
        os.dup2(output.fileno(), 2)
    sys.path.insert(0, str(folder / "src"))
    sys.pycache_prefix, sys.dont_write_bytecode = str(folder / "bytecode"), False
    os.environ.update(
        PYTHONPATH=sys.path[0],
        PYTHONPYCACHEPREFIX=sys.pycache_prefix,
        PYTHONDONTWRITEBYTECODE="",
        PYTEST_ADDOPTS="",
        PYTEST_DISABLE_PLUGIN_AUTOLOAD="1",
        OPENBLAS_NUM_THREADS="1",
    )
    # A search needs to find a failure, and not to remember it or to make it small.
    phases = hypothesis.Phase.explicit, hypothesis.Phase.generate
    hypothesis.settings.register_profile(
        "safeguards", database=None, derandomize=True, phases=phases, report_multiple_bugs=False
    )
    hypothesis.settings.load_profile("safeguards")
    argv = ["-qx", "--tb=no", "-p", "no:cacheprovider", "-p", "pytest_timeout"]
    argv += ["-o", "addopts=--import-mode=importlib"]  # The usual ones need more plugins.
    # Where CI is set, pytest explains a failure with a whole diff, which can take minutes.
    argv += ["--assert=plain"]
    argv += [f"--timeout={HANG_S}", f"--junitxml={report}", f"--basetemp={folder / 'tmp'}"]
    sys.exit(pytest.main([*argv, *(f"tests/{test}" for test in tests)]))


def verdicts(safeguards, jobs):
    """Yield each safeguard with its verdict, from `jobs` copies at once."""
    copies = SimpleQueue()

    def on_a_copy(part):
        copy = copies.get()
        try:
            return copy.verdicts(part)
        finally:
            copies.put(copy)

    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(jobs) as pool:
        for number in range(jobs):
            copies.put(Copy(Path(folder, str(number))))
        yield from itertools.chain.from_iterable(pool.map(on_a_copy, parts(safeguards)))


def main():
    parser = argparse.ArgumentParser("scripts/safeguards", description=__doc__.partition("\n")[0])
    parser.add_argument("words", nargs="*", help="only safeguards with one of these in their line")
    parser.add_argument("--jobs", type=int, default=3, help="how many to try at once (default: 3)")
    args = parser.parse_args()
    safeguards = [each for table in TABLES for each in read(table)]
    chosen = [each for each in safeguards if any(word in str(each) for word in args.words or [""])]
    if not chosen or args.jobs < 1:
        parser.error("--jobs must be at least 1" if chosen else "no safeguard matches")
    counts = Counter()
    for safeguard, verdict in verdicts(chosen, args.jobs):
        counts[verdict.word] += 1
        print(f"{verdict.word:8}{safeguard}", *filter(None, [verdict.why]), sep="\n" + " " * 8)
    print(", ".join(f"{count} {word}" for word, count in counts.most_common()))
    return bool(counts["missed"] or counts["broken"])


if __name__ == "__main__":
    sys.exit(main())
