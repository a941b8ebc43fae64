# A flipped bit in `assignment.json` or `pending.json` went unnoticed

It came up while the log's damage was being fixed.

**How it showed.** In a test, a flipped digit in `pending.json` named another generation to unload. One in `assignment.json` changed what a node remembered.

**Cause.** Both were JSON with no checksum.

**Fix.** Each has a checksum in a field that 0.14.0 ignores. A damaged assignment is an empty disk. A damaged `pending.json` has no copy, so the loader stops and names it.

**Tests.** `test_no_flipped_bit_gives_another_assignment`, `test_no_flipped_bit_unloads_another_generation`.
