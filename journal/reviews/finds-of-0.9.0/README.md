# The testers' finds for 0.9.0

The testers were models that had written none of the code. Each `FINDS.md` gives the bugs, their causes and what each script needs.
Their ids, such as K72 and F13, are from lists that are not kept here. The manual has [what is still open](../../../README.md#known-issues).

`clients`, `core` and `operator` tested 0.8.0, and the `fixes-` folders tested the fixes. The models that made the fixes wrote
`guards-deploy/rotation-strict.py` and `clients/text-thinking-off-is-ignored.py`, to replace two earlier scripts that were wrong.

`second/` has the later testers' finds. Its `clients`, `core` and `operator` tested b53a1cce, and its `fixes-` folders tested the fixes
that followed. Each of its `-strict.py` scripts replaces one that no longer fits.

Run a script from the project's root, once `.ci/run` has set up `.venv`. Many need root.

```sh
export PATH=$PWD/.venv/bin:$PATH RINGSERVE=$PWD/.venv/bin/ringserve HAPROXY=$PWD/.venv/proxies/usr/sbin/haproxy
python -B journal/reviews/finds-of-0.9.0/clients/early-brace-drops-arguments.py
```

It exits 0 if the product is right, 1 if the bug shows, and 2 if its own harness failed. `--control` leaves the trigger out.
Scripts that upgrade need the earlier release's program in `RINGSERVE_OLD`.
