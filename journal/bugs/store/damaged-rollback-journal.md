# A crash in mid-commit and a damaged rollback journal left a wrong cache

Found by the model that wrote [the pages' checksums](../../decisions/verified-reads.md), by reading its own design.

**Invariant.** A cache reads as before or after its last commit, or is refused.

**How it showed.** With one byte of the journal changed, `37 rows` read back as `77 rows`. A journal that was emptied, or had lost its header, left half a commit.

**Cause.** SQLite's own checksum covers one byte in 200 of a journal, and a rollback gave the pages that it wrote new checksums.

**Fix.** A third file, the seal, has the length and checksum of the journal that a crash needs. It is synced after the journal and before any page is written, and becomes that of an empty
journal once every page is synced. Opening a cache checks the journal against it, and cuts off whatever it does not cover.

| Not chosen | Why |
|---|---|
| Rebuild after every crash in mid-commit | A large ledger would often take minutes after a kill |
| One checksum of all the pages' checksums | A rollback does not restore free pages, so sound files would fail it |
| The checksum inside the journal | It cannot show a journal that is gone |

**Tests.** `test_a_crash_in_mid_commit_and_a_damaged_journal_give_no_wrong_cache` crashes at every write, with six kinds of damage each. `test_a_crash_at_any_write_of_a_commit_costs_no_rebuild`.

**Cost.** A commit syncs six times, where it synced five, and hashes its journal. In three alternating runs on a busy core, a commit of 50 pages took 4.7, 4.9 and 5.5 ms, against 3.3, 3.6 and 4.8. No stream waits for it. A crash can cost a needless rebuild in a transaction that has outgrown SQLite's 64 MiB of memory.
A disk that confirms the seal's sync and then loses that write, in the very commit that crashes, is not noticed. Nor is one that loses both a page and its checksum.
