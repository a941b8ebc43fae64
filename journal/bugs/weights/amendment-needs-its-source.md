# A plan whose source had gone could hardly be amended

Found by two independent testers, both models. The second wrote `shown-plan-is-refused-with-its-manifest.py`.

**How it showed.** Once the folder was deleted, as the manual allows, `load --amend` needed a manifest. And it refused `plan show`'s output with
that manifest, if the first plan had named a relative path.

**Cause.** An amendment pinned its model again, though it cannot change the weights. A manifest was matched by the path as written.

**Fix.** If the source has gone, an amendment takes the pin that the cluster last loaded from it. A source that is still there is read as before,
so that new weights in it are refused. A manifest also matches its folder's full path.

**Tests.** `test_a_plan_whose_source_has_gone_can_be_amended_with_no_manifest` and `test_a_manifest_fits_a_plan_that_names_its_folder_in_full`.
