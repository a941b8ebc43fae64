# A tenant within its limit got 429 beside a canary

Found by an independent tester, a model: `fixes-bills`, `tenant-within-its-limit-gets-429-beside-a-canary.py`.

**How it showed.** A tenant with `sessions = 1` used two gateways in turn. 7 of 100 requests were refused.

**Cause.** [A fix](second-allowance-on-another-host.md) counted other gateways' sessions from a head's last report, which
still had one that had ended.

**Fix.** When a reported session ends, its head tells the other gateways before the last token leaves. A gateway that
hears so while a refusal is on its way asks again.

**What else was weighed.** A whole report at each end would cost every limited tenant's request a pass over all
sessions. Waiting for the next report would delay each true 429, and each such request, by up to half a second.

**Tests.** `tests/gateway/test_freed_allowances.py`. They are on the cores, since on busy processors the case below could
fail a test on real processes.

**What failed.** At first, news that took longer than the client's next request and its refusal came too late. Now a refusal that
counts another head's report waits until that head has sent a `Recount` back, which follows all earlier news on its link.
If that head is silent for 1 s, the refusal stands.

**Cost.** One small message to each other gateway when a limited tenant's reported session ends. While a ring has two heads, such a
refusal takes one more round trip.

0.13.0 and 0.14.0 lacked this fix, along with [the one that it mends](second-allowance-on-another-host.md). 0.15.0 has both again.
