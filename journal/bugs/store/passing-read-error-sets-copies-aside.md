# A passing read error set every sound copy of the log aside

A model found it, as tester of the first fixes for 0.15.0. Release 0.14.0 has it too.

**How it showed.** The loader and three holders shared a disk whose reads failed for a few seconds. All four set their copies aside, and `recover` offered nothing.

**Cause.** SQLite reports a read that fails with EIO as a corrupt file.

**Fix.** After that report, the owner reads the files itself, and then has SQLite check them again. A file that is sound by then stays. One that cannot be read stays for a minute.

**Tests.** `test_a_failed_read_is_damage_only_if_it_lasts`.

**Cost.** A lone loader with a bad sector in its log waits that minute. Reads that fail for longer on every copy at once still set them all aside, and an operator must then rename them back.
