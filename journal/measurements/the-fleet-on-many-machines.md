# The fleet on many machines

## The question

Do the gateways, routing, the ledger and the weights' fan-out hold at the full traffic of 84 rings: 64,000 sessions when steady, and 50,000
through a whole reload, also while a tenth of the rings, a gateway, the leading loader and the store's primary are lost at once?

One machine cannot answer that. A busy ring takes two to three cores, so 32 cores carry about eight, and `bench control` has the fleet's
nodes but none of its traffic. The only earlier runs, [of 0.5.0](83-rings-again.md), were 94% good when steady and 83% through a reload.
