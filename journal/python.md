# A second implementation, in Python

## Does the document suffice?

An auditor should not have to trust the Go code, so [formats.md](../docs/formats.md) must be enough to write a verifier from. When the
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
