# A loader that was cut off put a third generation on hosts whose rings answered

An independent tester, a model, found it (`core`: `cut-off-loader-places-third-generation.py`).

A ring counted as broken after 30 s without its head's report, and a load may crowd the hosts of broken rings. Now a ring
also answers if any gateway says so, and no time counts while neither its head nor any gateway is in contact.

`test_a_loader_that_is_cut_off_puts_no_third_generation_on_a_host` shows it.

**Cost.** Not measured.
