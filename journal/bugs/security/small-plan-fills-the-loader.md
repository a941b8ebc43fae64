# A 32 KB plan took a gigabyte of the loader's memory

Found by an independent tester, a model: `guards`, `small-plan-fills-the-loaders-memory.py`.

**How it showed.** One dotted key of 16,000 parts raised the loader's peak to 1,053 MiB. An array nested 400 deep got a 500.

**Cause.** `tomllib` needs memory for the square of a key's parts, and nothing bounded a plan's depth.

**Fix.** `parse_toml` refuses a key of over 32 parts with a linear scan before it parses, and any deeper document after.

A second tester, a model, then took 800 MiB with 57,000 keys of 31 parts. So a plan may also have only 262,144 dots and opening brackets.

**Tests.** `tests/plan/test_hostile_text.py`.

**Cost.** A string or comment with 32 dotted words in a row is refused too.
