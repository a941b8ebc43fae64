# A host that only an earlier plan named became a spare

Found by the simulator: seed 44651203672 at 12ad71df, as "duplicate stage" and "misplaced stage".

**How it showed.** Generation 1 gave h3 up for h4. Generation 3, which did not name h3, gave h4 up for s1. Then h3
became a standby of generations 6 and 7, which did not name it either, and took h2's stages. The duplicate is that move.

**Cause.** `State._place` forwards `replaced[h3]` to s1. `standbys.has_left` then takes h3 to have left any ring in
which s1 stands in, no matter for whom. The checker is right.

**Fix.** That clause now holds only for the plans that need it: those made with `--keep-hosts`, which have a standby in
use and no word of the host that it freed.

**Later.** Such a plan still took any host that its standby had ever relieved. The loader now dismisses a host that it gave up,
as `replace` does, once no plan names or inherits it. The test's case with `keeps_hosts` failed without that.

**Test.** `test_a_host_that_only_an_earlier_plan_named_gets_no_stages`.

**Cost.** A plan that names such a host again gives it stages at once, with a note, if it is in contact. Before, a standby took them.
