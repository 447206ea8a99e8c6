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

## The rules in full, which the manual shortens

### Who signs ([api.md](../../docs/use/api.md))

Every entry reaches the acceptors in a *pack*, signed by a node of its hospital or by its own system. The receipt holds that signature.

| Caller | Sends | To |
|---|---|---|
| the Go client and `kestrel append` | entries, on `AppendStream` | a node of its own hospital |
| the same, while its hospital has no usable node, or with `--node` at another hospital's | packs that it signs, on [a pack stream](../../docs/use/api.md#pack-streams) | the acceptors, or that node |
| JSON and other gRPC callers | entries, with `Append`, `AppendBatch` or `AppendStream` | a node of their own hospital, and no other |

**So a hospital whose systems do not use the Go client needs two nodes**, or they cannot append while its one node is swapped. A gateway-only node will do.
A writer's signing key is its certificate's. The root key's enrolment of that key is in the certificate, as the alternative name
`kestrel-writer:` followed by the enrolment's [encoding](../../docs/reference/formats.md) in base64url. A client believes its own hospital's node when that refuses an entry as invalid,
early, expired or in conflict, if that node is known to be a member. It believes no other one node about anything.

### Which nodes a client uses ([api.md](../../docs/use/api.md))

It uses its own hospital's nodes first, then the acceptors, nearest first. It uses another hospital's replica only if `--node` names it. The acceptors
come from a verified charter, and each address is signed by its node. It drops a node as revoked, convicted or released once two hospitals'
nodes say so, and any one node's list can only add candidates.

A refusal that ends a call for good, such as `REASON_GONE`, takes the word of your own hospital's node or of two hospitals. Without that the call ends as unavailable, and says who refused.
A node has a word only if the charter seats it, or acceptors list it as a member: one of your own hospital, or two hospitals'.
So **a client that can reach no acceptor must name its own hospital's node** with `--node`, to look up keys or to be told of a refusal.
Naming another hospital's node only chooses the route. That node may decline a call, but the client asks others too about a lookup, a scoped read, a writer's last entry, the records of access, and entries that it calls gone.
An operator's signed commands are the exception: they go to every acceptor whatever `--node` says, and need the word of two.
