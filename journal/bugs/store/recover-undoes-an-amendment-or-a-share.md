# `recover` undid a share or an amendment that hosts had heard

An independent tester, a model, found it (`last-operator`: `recover-undoes-an-amendment-or-a-share.py`). The loader and the only gateway
were lost. After a restore, a canary at 0% answered half of the requests again. In another scene, `recover` stopped the ring that an
amendment had added, and waited for the one that it had removed.

**Cause.** For a load that the journal had, `host_loads.catch_up` took only a promotion and the rings' states.

**Fix.** It also takes the share and the limits from the newest piece, and makes the amendment again if the set of rings differs.
Added rings keep their names and placements, so their stages run on.

**What failed.** Adding them with `RingsAdded` gave a ring that had moved since its first placement, which was retired already.

**Tests.** `tests/loader/test_recovered_changes.py` failed without the fix. On real processes:
`test_a_share_and_an_amendment_since_the_copy_are_recovered_from_hosts`.

**What is left.** If a ring of the amended plan has no host in contact, the journal's rings are still restored
(`test_an_amendment_is_not_undone_while_one_of_its_new_rings_is_absent`). A refusal was not tried: it would also block recoveries in which
the old rings serve on. An amendment's standbys, folder and reload settings are not taken
(`test_an_amendment_s_standbys_folder_and_reload_settings_stay`, which passes if the gateway survives). A drain is still the operator's to repeat.

**Cost.** None known.
