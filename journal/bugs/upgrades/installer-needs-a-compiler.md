# The installers failed on a new Debian 12

Found by an independent tester, a model: `operator`, `installer-fails-with-no-compiler.py`.

**How it showed.** pip could not build `pyaegis`, so no first installation worked.

**Cause.** The installer asked apt only for `python3-venv`, and the tests stood in for pip.

**Fix.** The installer also installs `gcc`, `libc6-dev` and `python3-dev`. Carrying a built wheel would have added a step and a key to every operator's file.

**Tests.** `tests/deploy/test_new_debian.py` runs the real installer, apt and pip in a root from `debootstrap`.

**Cost.** Each machine has a compiler.
