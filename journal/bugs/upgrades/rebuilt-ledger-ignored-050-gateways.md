# A rebuilt ledger called 0.5.0's usage complete without a gateway's tokens

An independent tester, which is a model, found it (`t-operator`, `usage-of-050-is-complete-without-its-gateway.py`).

**How it showed.** 0.5.0 exported 160 tokens. After the upgrade the ledger was lost while a gateway was down, and the same
export was complete with none.

**Cause.** The migration took 0.5.0's gateways for idle from their start, since heads logged their tokens too. For keyed
requests heads did not. Runs that had ended never reached the journal at all. And 0.5.0 closed no periods, so none was in doubt.

**Fix.** A migrated run is idle only from where it is booked, and the journal notes those that had ended. So a rebuilt
ledger waits for each log. The step to format 5 mends ledgers that an earlier release migrated. A ledger that comes straight
from 0.5.0 also notes that any of its time may have been exported.

**Tests.** `test_a_rebuilt_ledger_waits_for_the_log_of_a_gateway_of_0_5_0` and the one after it.

**Cost.** After a loss of the ledger, periods of 0.5.0 need one `--accept`, as those of 0.6.0 do. Speed was not measured.
