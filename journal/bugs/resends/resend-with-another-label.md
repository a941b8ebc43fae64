# A resend with another label or `model` was answered

This was a known issue, left over from [bugs/resends/resend-with-another-salt.md](resend-with-another-salt.md).

**How it showed.** A resend that differed only in `user`, in an unknown field or in whether it gave `model` got the first
answer, and not 422.

**Cause.** The hash in keys and completion ids held only what shapes the answer, and stored ones must go on matching.

**Fix.** A request has two hashes: that one, and one that adds `model`, labels and unknown fields, as JSON values. New keys
and ids get the second. A resend may match either, and takes the one that its key or id has. A gateway of an earlier release
would refuse a true resend under the second, so the loader says when one is in contact, and the first is then used.

**Tests.** `tests/gateway/test_resent_bodies.py`.

**Cost.** A client that changes `metadata` or `request_id` with each try now gets 422. A key from before or during the upgrade
still ignores labels. If one key races through two gateways that use different hashes, one sending gets a 503. Two messages
have one more field, and no stored format changes.
