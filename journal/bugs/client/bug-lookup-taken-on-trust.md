# A short or stale lookup passed for a whole one

| How it showed | Fix | Test |
|---|---|---|
| `kestrel lookup` only warned of a history that was cut short, exited 0, and printed a mark for a script to append with | It prints the entries and no mark, and exits 1. `--from` says that earlier entries do not matter | `TestUpdateDecidesAgainAndRefusesAShortHistory` in `cmd/kestrel` |
| The Python client took a replayed answer for a fresh lookup | It proves a block fresh with a nonce, and requires the lookup to be as of that block | `test_an_old_history_does_not_pass_for_a_fresh_one` |

**Cost.** A Python lookup takes one more call. On a log whose index is shortened, `kestrel lookup` needs `--from`.

## The client's own node

**How it showed.** A corrupt node of the client's own hospital left an order out, and the client asked no other.

**Fix.** The Go client always asks a second hospital, and joins the answers. Where the second no longer reaches so far back, it still takes its own node's word.

**Tests.** `TestOwnNodeCannotLeaveAnEntryOutOfALookup` fails without the fix. `TestOwnNodeMayReachFurtherBackThanTheOthers` guards the exception.

**Cost.** Each page takes two calls in turn, and one goes to an acceptor, which allows a certificate 5,000 a second. So acceptors come to keep an index.
A lookup without `OwnWord` waits while no other hospital's acceptor is in reach with an index that is built. On a long log, replace acceptors one at a time, or use `--node` meanwhile.

**An independent check** found that this let one node of another hospital lead a lookup through the log a position at a time. A node whose page is empty and ends first is now left for another (`TestOneNodeCannotMakeALookupCrawl`).
By reading, it can still do so where no other hospital is left to ask, or as the third node, below where the second reaches.
It also stopped all HL7 intake while no other hospital had an index, as after the acceptors are replaced together, or when one of two hospitals is down. A hospital's node can anyway write as its bridge,
so the bridge takes its word again, with `OwnWord` (`TestIntakeNeedsNoOtherHospitalsIndex`). So do the fault runs' races and the attacks, or a second hospital would hide a wrong index or a wrongly trusted node.
An older hang went too: that of another hospital's lookup in a cluster of one hospital (`TestAnotherHospitalLooksUpInAClusterOfOne`). The second node learns who asked for which key. It has the entries already.

**A fresh filtered read** took the own node's word too. It now fetches every entry of its range, as it did from other hospitals, which costs that range's bytes: give `--from`, or `--node`.
`TestOwnNodeCannotLeaveAnEntryOutOfAFreshFilteredRead` fails without that. Other filtered reads are still one node's word (`TestKnownBugANodeCanLeaveAnEntryOutOfAFilteredRead`).
The same cure would make each of them a read of the whole log, which any reader can already choose by leaving the filter out.

**The Python client** asked only its own hospital's node, which could leave an order out. It now asks an acceptor of another hospital too, by the charter of its fresh block, and joins the answers.
`test_no_one_node_can_leave_an_entry_out_of_a_lookup` and `test_a_lookup_takes_one_nodes_word_only_if_it_is_named` fail without that.
The cost is Go's: each history is fetched twice, and a client that reaches no other hospital's acceptor gets `Unavailable` unless it gives `trust_node`.
Each second node has half of the time that is left, so one that crawls only slows the lookup.
An independent check saw those tests fail without the fix, and found no way to leave an entry out. But another hospital's node could hold a lookup for ever, whatever its timeout, by sending its answer slowly.
That half is now enforced on the socket, and any answer must come at 8 KB a second once it has had twice its timeout (`test_another_hospital_cannot_hold_a_lookup_beyond_its_timeout`,
`test_a_node_that_sends_a_byte_at_a_time_is_left`). So a slower link serves no large answer. By reading, a node that keeps up that rate can still hold other calls beyond their timeouts, for up to 64 MB an answer.

**What was left**, and is [now narrower](bug-named-node-was-trusted.md). A caller that asks one node has that node's word: `TestLimitTheOnlyNodeAskedCanLeaveAnEntryOutOfALookup`. That is `--node`, `trust_node`, `OwnWord` and plain JSON.
Two liars together can do the same to any client. No signed block commits to an index, so a short answer is the true one of a log
in which that entry has another key, and only the outlines of the whole range tell the two apart. An authenticated index would be a new signed format, and none was tried.
A JSON caller gets proof of freshness only if it sends `Head` a nonce and checks the answer, as Python does.

A second independent check read the rule that leaves a node whose page is empty and ends first. An honest node can meet it, if a lookup of one hospital's entries passes over many of others'.
That only ranks it lower for 5 s, and rests it for about a second, which a lookup waits out. It found no way to make a lookup fail.
