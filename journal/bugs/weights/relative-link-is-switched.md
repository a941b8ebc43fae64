# A switched relative link passed a stale manifest

**Found by** an independent tester, a model (`clients`: `switched-link-passes-a-stale-manifest.py`).

**How it showed.** `models/current` went to v2. A copy of the plan elsewhere loaded v1 by its manifest, in silence.

**Cause.** The [earlier fix](manifest-behind-a-link.md) found a relative link only beside the plan. The manifest named just its target.

**Fix.** A manifest also records the path with no link followed, and the command and the nodes compare that. The field is optional, so the
format stays 1.

**Tests.** `test_a_relative_link_is_followed_where_its_manifest_was_made`.

**Cost.** An older manifest that was made through a relative link is refused where that link is not beside the plan.
