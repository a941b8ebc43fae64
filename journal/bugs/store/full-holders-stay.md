# On PostgreSQL, holders with full disks were never replaced

A model found it, as tester of 0.14.0.

**How it showed.** Keys got 503, though two other nodes had room.

**Cause.** The loader's copy had no size there, so a full holder with a large copy seemed to have room.

**Fix.** The largest holder's copy gives the size. The tables' own size would count dead rows too.

**Tests.** `test_full_holders_are_replaced_though_the_loader_s_own_copy_has_no_size`.
