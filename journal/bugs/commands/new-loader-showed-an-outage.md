# A loader's restart showed a false outage on the page

Found by an independent tester, a model: `page`, entry 6, which has steps but no script.

**How it showed.** For a second after a restart, the page said that no ring could answer.

**Cause.** Commands wait until a new leader has heard its nodes, but the page and the metrics did not.

**Fix.** They wait too.

**Tests.** `test_a_new_loader_s_page_shows_no_outage_of_a_ring_that_has_yet_to_report`. As an expected failure it read
the core directly. It now asks as the page does, and allows no problem at all.

**Cost.** A poll in that moment takes up to 3 s, and after that says that no leader answers.
