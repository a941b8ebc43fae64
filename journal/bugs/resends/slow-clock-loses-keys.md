# A new store dropped keys that a slow clock had dated

An independent tester, a model, found it (`operator`: `clock-set-right-loses-new-keys.py`). The loader had started two days
slow. After `keys.sqlite` was lost, a resend of a key 15 s old got a second answer.

This round dated keys by the clock that the loader began with, and a new store judged their age by the present one. Now a
store that is offered a key newer than all its own goes on from that key's time, as it does from its own after a restart.
Taking back every key was rejected, since each new link would revive expired ones.

`test_a_new_store_takes_back_keys_that_a_slow_clock_has_dated` shows it. If a loader with the right clock has bound a key
before the loss, the older dates still count as expired.

**Cost.** Not measured.
