# An independent check of quiet clients

This is of `a2856ea7`: [quiet clients](../design/quiet-clients.md), the news on append streams, `internal/dial`, and the speed changes `7c164ea3`, `b500eb4e` and `7b2d20c0`.
It was short, and mostly reading. It found no wrong answer and no crash.

## Found and mended

| What happened | Why | The fix | Test, which failed before |
|---|---|---|---|
| **Promise 43 failed** for a quiet client whose hospital has two nodes that give fresh heads and answer no entry. It opened ten streams in 45 s, and never signed for itself | Each stream had its own 9 to 18 s. After 5 s the node that had been left no longer counted as failed, so the client went back to it, and began again | The patience runs from the oldest entry's acceptance (`bearsWith`). After that the client leaves a node as a busy one does | `TestAQuietClientSignsForItselfWhenBothItsNodesAnswerNothing` |
| **A revocation or a hidden fork could take well over the 4 minutes** that the manual gives | A visit to an acceptor counted though the acceptor was down. The next came 2 to 4 minutes later, again at random. A visit to the hospital's own acceptor, which may be the liar, counted too | Only another hospital's answer counts. Otherwise the client tries again, with a backoff from 1 s | `TestAQuietClientAsksAnotherAcceptorIfOneIsDown`, for the first half |

Two new stories in `TestQuietClients` found nothing. One restores the log under idle clients. The other replaces two acceptors while the clients are idle, and then kills those two, three more, and the hospital's node.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestQuietClients` | `4721d762` raised two limits, from 8 to 10 s and from 20 to 25 s, and gave no reason | **Eased.** 20 s was wrong: a patience of 18 s and a look that is an eighth late come to 20.25 s. For 8 s the same sum is 6.75 s, before the dials. Both are within promise 43, and the stories were minutes old |
| The same | `97d281f9` lowered two counts of handshakes | Stricter |
| `TestAClientWhoseCallsAreLateDialsNoNodeTwice` | It was a known bug's test. It now waits until the client is quiet, and makes one order | Narrower: a busy or new client still dials, by design, and no test bounds that |
| `TestOnlyANodeItselfSaysWhereItIs` | It calls until the node is asked, where it called once | The same assertion, now of a busy client only |
| `TestALookupEndsWithItsLink` | Gone with its code | `TestALookupEndsWithItsDialer` has its place |

## Read, and not tested

- Pushed charters pass `Lineage.Add`, pushed lists `directory.adopt`, and pushed heads `verifier.ask`, as the answers to calls do. No test has a node lie in them.
- A quiet client has lists from only two acceptors at first. If the news unseats one, its own node has no word until the next routine turn, up to 2 minutes later. That errs on the safe side.
- A pack that waits in the fill journal makes a live `Put` of the same pack wait too. `b500eb4e` lets recent packs go there.
- Not run: the replacement of every acceptor, a scoped key, nodes of `55d34d04`, bridges and consumers.
