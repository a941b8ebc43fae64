# Births, and keys after a lost store

## The problem

A key and a body gave the same request id for ever, but the ledger's details of a request expire: after 7 days, or
after 4.4 hours at 64,000 chats. So the ledger had to guess which sending of an id was the first. Four known issues
and about twenty fixed bugs came from those guesses.

A store cannot tell a key that it has lost from a new one. To need no operator, keys were copied to two more gateways
or three hosts, every link began with an offer of the log, and the loader guessed when it had heard enough. Nine
entries of this journal are bugs in that guess.

## Births

A request's id now also holds a time, its birth. The ledger publishes a horizon, and a gateway refuses a resend that
was born before it.

| Who fixes a key's birth | Outcome |
|---|---|
| The binding, at the first token | Rejected. Rows run before that, and a try that dies unbound would have another id than the next, so its rows would count twice |
| The gateway, which proposes it in its lookup | Rejected. A gateway may look a key up before it has heard the cluster's clock |
| The store, at the first lookup | Chosen. A lookup already made a commit, so it costs one more row write and no more waits |

A key that was only looked up is born again once the horizon has passed it, or it would get 410 with no answer ever given.

A client can edit the birth in an id. Signing ids would need a secret that all gateways share, and a way to rotate it.
It is not needed: the birth is hashed into the request id, so an edited id is another request with its own bill. Only a
birth in the future would gain something, which is details that never expire, so that gets 410. The cost is that a true
id also gets 410 while a clock that was set back by over a minute catches up. Keys do not, since their births come from the store.

A key of an earlier release has a time of binding, which would be a later birth than its load's. It is not used. The
key and its completion id name one request, which must have one birth, and an unstreamed answer is bound long after it began.

A gateway that has just started knows no horizon. Holding every keyed request until it does would let a broken ledger
stop them all. So only resends over five minutes old wait.

## A lost store

Marks now show the loss, and `recover` names the gateways. Each sends its whole log once, and a key that the store
does not know waits until all have. Nothing is copied in normal running.

The first draft took any gateway's last page as the end of its log. A gateway that had lost its disk with the store
then vouched with an empty log, and a resend got a second answer. The old copies on hosts had covered that case. So a log
now records the term in which it was begun (a time failed under a recovering loader's wrong clock), and one that is younger than the recovery does not count. The operator must `forget` that
gateway, and so accepts the loss knowingly.

Two rules replaced the corrections of restored keys' times. The later of two bindings wins, and nothing expires for a
day after a recovery.

Marks first went out only once a second, so a store that lost just its last keys went unnoticed. Now a mark goes ahead of
each batch of answers to a gateway, at one signature for each commit. A field in `Bound` would have repeated it for every key.

## What stays a limit

**A key that was bound but never answered.** The binding must be durable before the first token leaves, so a failure
between the two leaves one. A gateway could withdraw a binding that it gave up on, if the store recorded that nobody else had
read it. That was designed and not built. It does nothing for a gateway that dies there. It also makes bindings
changeable, so a backup or a log could hold one that was later replaced, and a resend could get a second answer. A
needless 410 is the smaller harm. The loader now drops questions that their gateway has stopped asking, which leaves only the commit under way.

**A resend in a swap's last drain, and a gateway that is cut off in one.** The hosts have room for one generation. Each
resend that is taken, and each wait for a gateway that may be dead, lengthens the outage of all other requests.
