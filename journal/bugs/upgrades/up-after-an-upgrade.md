# After an upgrade, the same `up` brought back replaced weights

Found by an independent tester, a model: part `y-gateway`, script `up-after-upgrade-reloads-replaced-weights.py`.

**How it showed.** With a Llama model: `up a.toml`, `load b.toml`, an upgrade, and `up a.toml` again. The weights of
`a` served, as generation 3.

**Cause.** `up` remembers a digest of its plan and pin. A pin names the version of the arithmetic, which this
release raised, so the plan seemed to have changed.

**Fix.** If the digest differs, `up` tries the arithmetic of the newest load and of its own last load, as the
journal has them. If one gives the stored digest and this machine still computes so, it resumes, and stores today's
digest. Leaving the arithmetic out of the digest would not do: old digests hold it, and a machine that computes
differently does need a new load.

**Test.** `tests/cli/test_up_after_an_upgrade.py`.

**What failed.** The journal has only the last 50 pins, and from version 3 on a pin's digest of the configuration
holds the version too, which that fix missed. So `up` first asks the back end for the pins that each earlier version
would have made on this machine. The journal still serves for a plug-in whose own arithmetic has changed.

**Cost.** That one `up` runs a small probe for each version, and may read a layer's weights again.
