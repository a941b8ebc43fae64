# Two loaders deposed each other for ever when the journal was slow to read

An independent tester, a model, found it (`core`: `two-loaders-depose-each-other.py`). With 2.6 MB of journal at 5 Mbit/s,
`unload` had not returned after 90 s.

A loader claimed the lead and then read the journal, with no beat. The other claimed after 2.5 s, and they changed places.
Now a loader reads first, claims only if the beat has still not moved, and then reads what its claim added.

`test_a_loader_has_read_the_journal_before_it_takes_the_lead` shows it. Two standbys now both read the journal before one wins.

**Cost.** Not measured.
