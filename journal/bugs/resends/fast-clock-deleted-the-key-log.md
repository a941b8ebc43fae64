# A gateway's fast clock deleted its key log, which still passed for whole

Found by an independent tester, a model, in the part `bills`, with `fast-clock-deletes-key-log.py`.

**How it showed.** A gateway's clock was two days ahead for 3 s. After a loss of the store, a key got a second answer
and bill.

**Cause.** The log expired its files by the local clock. On a full disk it likewise left keys out, with only a warning.

**Fix.** A file goes only once the store's sure clock agrees. A log that had no room notes a hole in an empty file, and
for a day ends no wait after a recovery. If even that file cannot be made, the request is refused.

**Tests.** `tests/gateway/test_key_log.py`.

**Cost.** One more small message with each batch of keys. A gateway whose disk cannot make an empty file refuses
requests with a key of their own.
