# A hedged request's own prompt was billed as cached

Found by an independent tester, a model, in the part `fixes-store`, with `resend-bills-its-own-prompt-as-cached.py`.
It came with [the fix of resends' bills](resend-raised-the-bill.md).

**How it showed.** A new keyed prompt went to a gateway with a slow link to the loader, and 0.5 s later to another.
160 of its 161 tokens were billed as cached.

**Cause.** The sending that arrived first settled the count, though it reached the ring second and found the other's rows.

**Open.** The fix below, and the tests named with it, are not in the source: the simulator had not finished with it. Its check
`cached == min(first)` may also have to follow. Of the sendings that raced for the first token, the one whose count fits the starts of the earliest attempts
settles it. At a tie, the old order holds.

**Tests.** `test_the_rows_of_a_hedge_that_overtook_the_first_sending_are_not_cached` is there, and expected to fail. It runs on the real ledger in one process.
Only the tester's script ran on real processes. It passes, also with `--skew` and `--control`.

**An option that was not built.** Billing the least count of the two would let a later hedge on a cold ring raise the
bill. `test_a_colder_hedge_that_ran_second_settles_nothing` guards against that.

**Open even then.** A hedge that overtakes, but ends before its first token, settles nothing, so its rows pass for cached:
`test_the_rows_of_a_hedge_that_overtook_and_got_no_token_are_not_cached`.

**Cost.** A request's details keep each different count that its racing sendings found. No format changes.

```diff
diff --git a/src/ringserve/usage/accounting.py b/src/ringserve/usage/accounting.py
index 3fe97e5d..764dcb88 100644
--- a/src/ringserve/usage/accounting.py
+++ b/src/ringserve/usage/accounting.py
@@ -98,7 +98,9 @@ class Settlement(Struct, frozen=True, array_like=True, gc=False):
     """By choice."""
 
     def outranks(self, other: "Settlement") -> bool:
-        """Whether `_first` can never choose the other."""
+        """Whether the other can never settle the count."""
+        if other.sending is not Sending.RESENT and self.cached != other.cached:
+            return False  # The attempts decide, and they may be reported later.
         found_less = self.began <= other.began and sum(self.cached) <= sum(other.cached)
         is_earlier = found_less or self.began + CLOSE_S < other.began
         is_ahead = is_earlier if self.sending == other.sending else self.sending < other.sending
@@ -223,6 +225,7 @@ class Request(_Added, array_like=True, gc=False):
         older = [claim[3] for claim in claims if claim[2] and claim[0] < limit]
         if not known:
             return min(older), {}
+        known = self._not_overtaken(known, before)
         # Safeguard: the cached count is settled once
         settled = _first(known)
         total, free = 0, {}
@@ -234,6 +237,20 @@ class Request(_Added, array_like=True, gc=False):
             total += cached
         return total, free
 
+    def _not_overtaken(self, known: list[Settlement], before: float) -> list[Settlement]:
+        """Sendings that raced for the first token may reach a ring in any order, and a later one
+        finds the winner's rows. The winner found as much as the earliest attempts skipped."""
+        raced = [each for each in known if each.sending is not Sending.RESENT]
+        if len(raced) < 2:
+            return known
+        skipped: dict[int, int] = {}
+        for attempt in sorted(self.attempts, key=_order):
+            if attempt.stretches(before):
+                skipped.setdefault(attempt.choice, attempt.start - (attempt.choice << CHOICE_SHIFT))
+        fits = [len(skipped.items() & enumerate(each.cached)) for each in raced]
+        best = max(fits)
+        return [each for each, fit in zip(raced, fits, strict=True) if fit == best]
+
     def _divide(self, choice: int, found: int, began: float, before: float) -> tuple[int, Bits]:
         """The same for one prompt, of which a sending that `began` then had `found` so much."""
         stretches = [
diff --git a/tests/usage/test_cached_count.py b/tests/usage/test_cached_count.py
index 3be97ea7..c0f283b6 100644
--- a/tests/usage/test_cached_count.py
+++ b/tests/usage/test_cached_count.py
@@ -102,7 +102,6 @@ def test_a_resend_adds_no_rows_to_a_list_of_prompts_that_format_7_billed(books):
     assert bill(books) == (6, 4, 10)
 
 
-@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first to arrive settles")
 @pytest.mark.parametrize("after_s", [0.5, 3])
 @pytest.mark.parametrize("cached", [0, 4])
 def test_the_rows_of_a_hedge_that_overtook_the_first_sending_are_not_cached(cached, after_s):
@@ -130,6 +129,16 @@ def test_a_colder_hedge_that_ran_second_settles_nothing():
         assert bill(books) == (6, 4, 10)
 
 
+@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a token settles a count")
+def test_the_rows_of_a_hedge_that_overtook_and_got_no_token_are_not_cached():
+    books = Books(InMemory())
+    books.now += 10
+    books.report("h6", part("solo", 0, (1, 2, 0, 7, NOW + 0.5), (1, 1, 7, 10, NOW + 0.8)))
+    books.deliver(replace(word(0, (7,)), sending=Sending.FIRST))
+    books.checkpoint(1)
+    assert bill(books) == (0, 10, 0)
+
+
 def post(cluster, body, key=None):
     headers = {"Idempotency-Key": key} if key else {}
     url = f"{cluster.gateways[0]}/v1/completions"
```
