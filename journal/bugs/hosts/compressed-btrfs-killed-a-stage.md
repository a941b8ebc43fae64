# A full btrfs still killed stages in a compressed folder

An independent tester, which is a model, found it (`bills`, `compressed-btrfs-still-kills-stages.py`).

**Cause.** `usage/` inherited the flag for compression. btrfs refuses to overwrite such files in place, and the refusal was ignored.

**Fix.** The folder drops that flag first.

**Test.** The case `compressed` of `test_a_stage_serves_on_when_its_btrfs_is_full`.

**Cost.** btrfs does not compress `usage/`. Logs are compressed already. Speed was not measured.
