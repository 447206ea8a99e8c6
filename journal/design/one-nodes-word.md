# Whose word ends a call?

An independent check, on real processes, found that one node could give a final answer with no proof. A released node listed itself as its hospital's replica,
and found no orders for any patient. One acceptor ended other hospitals' reads as discarded, and their writers as untraceable. With no liar at all,
some resends and some reads were never answered.

## The rule

Such an answer takes the word of the caller's own hospital's node, or of two hospitals. A node has a word only if a verified charter seats it, or acceptors list it.
The Go client, the Python client, a maker and a node that passes calls on each apply this, and take a node's hospital from its enrolment or certificate.

The price is that a client which can reach only its own replica cannot tell that replica from a released one. It still appends and reads, since those answers have proofs.
For lookups and refusals it must name the node. A signed, fresh statement of membership would lift that, and was only reasoned about: it needs a new signed message.

## A search that takes many calls

A duplicate lookup walks back through a writer's blocks. It ran under a timeout that doubled up to 30 s, and began again from the top each time.

| Option | |
|---|---|
| A longer timeout | Any limit is too short for some archive, and a silent acceptor costs all of it. Reasoned |
| A cursor in the response | The maker cannot check it, so a liar's cursor would make honest acceptors deny. A caller that gives up loses it. Reasoned |
| **The acceptor keeps its place** | It comes from committed blocks, so it holds for any caller. A read that is slower than a call goes on for the next. Built |

Every other call goes to the first acceptor in a fixed order, and the rest go round the others. So an honest first acceptor ends the search in twice its own time,
and a lying one only slows it.

One guess was wrong. Keeping the place was not enough for forty discarded bodies: each call asked the peers for the newest ones again, and clients that waited
two seconds got no answer in two minutes. A call that finds one body discarded now takes the older ones to be so too.

## A read that never ended

A node that finished its chunk early was given the rest of the first chunk. If it then froze, it was given that again five times a second, and each move
restarted the clock that would have timed it out. A finished chunk now earns one such move. A like loop was only reasoned about, and has no test: if every node took over two seconds
to begin, as from a far archive, the reader left each in turn. It now waits for one.
