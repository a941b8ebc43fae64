# Agents that restarted again and again stopped all expiry

A developer suspected it from the code, and a test with the real service and reporters confirmed it. A restarted node reports its
earlier run first, which is a backlog. Each backlog put expiry off for 10 minutes, so `--keep` never took effect.

**Fix.** A node that had no backlog within the last 5 minutes puts nothing off. What it brings is younger than any details that may expire.

**Test.** `tests/usage/test_expiry_after_backlogs.py`.

**Cost.** None is known. A node that was away for longer still puts expiry off, as it must. Speed was not measured.
