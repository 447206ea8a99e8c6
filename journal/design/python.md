# A second implementation, in Python

## Does the document suffice?

An auditor should not have to trust the Go code, so [formats.md](../../docs/reference/formats.md) must be enough to write a verifier from. When the
formats changed to their second version, the Python verifier was rewritten from that document, with the Go code unread. It kept the
first Python verifier's code for the rules that had not changed.

On its first run it reached the right verdict on all 247 vectors. Its tests also compare the reason for each rejection with Kestrel's,
so a vector cannot pass by breaking some other rule. No statement in the document proved wrong. It was silent in these places, now mended:

| Where | What was unsaid | Settled by |
|---|---|---|
| Eras | The root of an era is that of a recovery "met in the lineage", but the first charter of an era is not in the lineage while it is checked. | the vector `era-under-new-root` |
| Eras | What holds if no recovery of the era has been met. | reasoning: there is no root to check against |
| JSON | The strict rules named receipts and proofs, and not refusals. | reasoning: a refusal has a receipt's fields |
| Receipts | That a node's signature makes the entry's system only that node's word, and that a receipt says nothing of revocation. | the document's other sections |
| Blocks | The API sends "an encoded ledger.Span" in this document's encoding, but the document has none. It now says so, and how to check a selection instead. | the Go code, read afterwards for this point alone |
| Vectors | How a valid refusal appears in `cases.jsonl`. | that file |

The API's document had one fault. It calls a failure's fields `conflict_position` and so on, but in a JSON error they are in camel case.

## The client

The standard library has no HTTP/2, so the client cannot stream, and cannot send packs that it has signed. That settled most of the design.
These choices were reasoned about, and not measured:

| Question | Chosen | Not chosen |
|---|---|---|
| How to verify reads | selections, which need only the receipt's rules | spans, which need S2 and the summary's format |
| Who a node is | its TLS certificate, checked before a payload is sent | signed node info: a second way to learn the same thing |
| An append with no outcome | the writer holds the entry, and takes no other | going on: the number might be given to two orders |
| A silent long poll | after 5 s, ask a second node once | waiting 20 s, and never noticing a node that holds entries back |
| Freshness | the node's word, and the README says so | a nonce: the lookup's completeness would still be that node's word |

One wrong guess showed in the test that replaces every member. A node that had failed was tried last for ten seconds, even if it had answered
since. So once a healthy node had lost one answer, it took turns with a paused one, and appends waited 2 s for the paused node again and again. A good answer now clears the failure.
