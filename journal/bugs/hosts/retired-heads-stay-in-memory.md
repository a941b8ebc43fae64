# Agents' memory rose with every reload

**Found by** [the soak](../../measurements/soak-levels.md), whose agents were still growing at its end.

**How it showed.** A soak of 20 minutes was run again, with each agent counting its objects every 30 s. Six of seven
were nearly level. One head's host went from 35 to 40 MiB, and from 500 to 17,000 entries of prefix caches, while the other
head's never had over 3,100. So the indexes of retired heads were staying.

**Causes.** Two were found, by reading the code and by tests on the cores.

- A head's work refers to the works with which it shares a round, and a retired one kept those references. A timetable
  may remember one old step for ever, and that would keep every later generation's index alive.
- A retired head is in a cycle, so its index waits for a full collection, which is rare in an agent.

**Fix.** A work forgets its neighbours when it ends. The cycle was between a placement's pipeline and its stages' queues, so
a pipeline drops those when it leaves its ring.

**Tests.** `test_a_retired_head_keeps_no_later_one_alive` and `test_a_retired_head_frees_its_index_of_the_cache`.
No soak was run after the fix, so it is not shown which cause made that host grow, nor that the growth has stopped.
The references between works are newer than the first soaks, so they cannot explain those.

**Cost.** None.
