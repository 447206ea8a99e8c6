# A Python follower stayed on a slow node

**How it showed.** An independent tester of the clients held a hospital's replica to 10 KB a second. A Python follower waited 66 to 90 s for each page, while three sound acceptors were in reach. That broke promise 45.

**Cause.** The client put up with any answer of over 8 KiB a second, and asked a second node only after a timeout.

**Fix.** The first node that is asked has 15 s for a whole page. The second has no such limit, so a client whose own link is thin still gets on.

**Test.** `test_a_follower_leaves_a_node_whose_page_keeps_coming_too_slowly`, which fails without the fix. The tester's script passes too.

A second tester made both of the hospital's nodes slow, and the second held the follower. The second node is now another hospital's (`test_a_second_opinion_comes_first_from_another_hospital`).
A third found that this put silent nodes before the hospital's own sound one. Nodes that have just failed now come last, as they did before.

**Cost.** On a link too thin for a page in 15 s, each page takes 15 s more. The slow node is tried again every 10 s, and slow nodes of two hospitals in a row still hold a page up.
