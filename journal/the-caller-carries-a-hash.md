# The caller carries a hash

**Problem.** Two known bugs had one cause: a plain caller's next call said where it was by a number alone, and a number can mean two things.

- An append with no link was the same, byte for byte, as the next call of another life of its writer, and landed behind that life's entries.
- A page's `era_from` was a recovery's word for where the loss began. If the recovery knew of no fork, a reader of the other branch went on from too late a position.

No node can tell those callers apart. So each answer now gives a token that the next call sends.

## Appends

An answer gives the next `link`. The node fills in the links inside a batch or a stream. The question was what to do with an entry that still has none.

| Option | What we found |
|---|---|
| Refuse it at the door | Not built. `REASON_INVALID` says that the entry is not in the log, which is false for a resend. A caller that lost its link could not settle its last entry |
| Sign it with a false link | Chosen. The log cannot take it, and still answers a resend. A new entry is refused, and the error gives the step |
| Allow no append without a link, and delete the packer's code for it | Built, committed, and taken back: see below |
| Have the Go client ask `LastSequence` when it has no link | Not built. It does nothing for released clients, and a writer that resends before it goes on must stop in the middle to ask. The Python writer has one entry in flight, so it does this |

**The wrong guess** was that only plain callers leave links out. `Client.ResumeWriter`, `kestrel append --first-seq` and Python's `writer(id, sequence)` are all documented
with none. Our own fault runs and `outside/` resume that way after every error. With the code deleted, two of the Go client's own tests failed, and a released client's writer would have stopped
for good at its first error during an upgrade.

The Go client sends an explicit link of 0 on its stream, where a plain caller sends no list. So 0 now means that the caller vouches for its earlier entries, and the packer keeps
its code for that case alone. This gives up nothing that could be had: a caller with no link can always take the log's from `LastSequence`, which is the same vouch.

We did not give `"link": ""` that meaning, although the released Python client sends it. It is also what a script sends when a variable is unset. So that client's `writer(id, sequence)`
is refused for a new entry, and the error names `Client.resume`.

A stream hashes an entry for its link only if the next entry has none, so a client that gives every link pays no second hash. Each acknowledged entry adds 8 bytes to the answer. We did not measure that.

## Pages

A page gives `last_block`, and the next call sends it as `after_block`. It holds the block's era, height and hash.

| Option | What we found |
|---|---|
| The hash alone | Nodes find blocks by height. And a node could not tell a block that is lost from one that it has yet to see |
| The last block of the page's span | That may be a later or an empty block, whose loss harms no reader. We name the block of the page's last position |
| Require the token for each read beyond position 0 | A read from a position is a fair first call, and released clients verify their own pages and send none |

A node refuses only on proof: it has another block at that height, or a fresh head is below it. If it has no quorum for a fresh head, lacks the header, or is in an earlier era, it says to ask again.
The refusal does not say where to go on, since the node does not know the reader's branch. The reader tries its earlier tokens.

A gateway-only node names the block from the commit that it has verified. It takes a token from before a recovery on two hospitals' word. It passes no token on from an acceptor that is too old to check one.

## The upgrade

Three acceptors of the last release were restarted one by one with this program. At each of the four stages we ran both versions of `kestrel append` and `read`, of the Python client and of the HL7 bridge,
with resends and with writers that resume with no link. A writer of each version ran throughout: 826 and 823 entries, each in the log once and in order. The only refusal was the Python one above.

**Tests.** `TestANewCallWithNoLinkIsRefused`, `TestAPlainCallerGoesOnOnlyWithTheLinkOfItsLastAnswer`, `TestAReaderOfAnAbandonedBranchIsRefused`,
`TestANodeDoesNotRefuseABlockThatItHasYetToSee`, and on real processes `TestAJSONReaderOfWhatARestoreGaveUpIsRefused`.

## Filters

A filtered read now fetches its whole range unless the caller names a node. Two of our own callers relied on the node's filter. The story `filtered-read` read back 1.77 bytes from the archive for each
committed byte, against a bound of 1.5, and gives 1.29 once its visitor names the replica. Each hospital of a rehearsal would have read the whole log twice more, so its reader names its replica too.
