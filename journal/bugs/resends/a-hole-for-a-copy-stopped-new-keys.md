# A hole for a copy stopped new keys

An independent tester, a model, found it in the part `fixes-store`, with `hole-for-a-copy-stops-new-keys.py`.

**How it showed.** A gateway that had answered no key had a full disk for a second. After a recovery, new keys got 503s.

**Cause.** A missed copy of another gateway's key marked the log as not whole.

**Fix.** Only a gateway's own keys leave a hole.

**Test.** `test_only_a_gateway_s_own_keys_leave_a_hole`, in one process.

**Cost.** Nothing records that a copy was missed. Such a key is as safe as a lone gateway's.
