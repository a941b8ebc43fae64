# A gateway whose disk fails refuses keyed requests (open)

Tried, and undone. **Found by** earlier reviews, by models. It was listed as a limit.

**How it shows.** If the disk takes neither a key nor the note of its lack, the request gets 503 after `queue_s`. The shipped transports
then ask another gateway.

**Cause.** After a lost store, a key is taken for new once every gateway's log lacks it. So a log must have each key that was answered, or say that it does not.

**What was tried.** [A patch](../../experiments/answer-without-the-key-log.patch) answers anyway, keeps such keys in memory, and sends them
with the log. The expected failure then passes. But the patch's own test, which passes without it, fails: after a power cut, the log
passes for whole without the key. If the store went in that power cut, and no copy comes back, a resend gets a second answer.

A disk that took no write is the same whether the gateway answered or never saw the key. So the word must be on a node that recovery waits for:

| Where | Why not |
|---|---|
| A second gateway, which confirms its copy | Sound, and not built. It helps only where that gateway can answer the request itself |
| A host | Recovery would wait for hosts, which [kept all new keys refused](dead-host-kept-new-keys-refused.md) |
| Nowhere: distrust every log after a power cut | Each recovery from one would refuse new keys for a day, or until all gateways are forgotten |

**Test.** `test_a_key_that_the_store_has_bound_is_answered_though_its_gateway_s_disk_fails` is expected to fail.
