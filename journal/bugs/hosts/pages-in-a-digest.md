# The same lines on other pages were refused as changed

A developer suspected it from the code, and a test on the ledger alone confirmed it. A digest took in the period's range after each page of
requests. Pages also hold requests that the command leaves out, so a rebuilt ledger could cut the same lines elsewhere.

**Fix.** The range goes in once, after the last line. A digest of the earlier form still holds for the pages that it was made of.

**Tests.** `test_the_same_lines_on_other_pages_are_not_changed` and the one after it.

**Cost.** Lines are hashed twice. It was not measured.
