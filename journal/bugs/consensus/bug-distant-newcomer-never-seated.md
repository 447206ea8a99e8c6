# A distant newcomer was never seated while the log took appends

**Found by** an independent check of the members (M09).

**How it showed.** With 200 appends a second, a newcomer with a round trip of 200 ms stayed "catching up".

**Cause.** The height in a heartbeat is a round trip old, and was held against the leader's of 150 ms before. Only a distant majority stretched that.
Beyond 500 ms there was a second cause: the pre-vote began again before the answer came.

**Fix.** Both allow for the node's quickest round trip of the last five seconds, up to 2 s. The quickest is taken so that a queue does not pass for distance.
Self-healing allows the same. The choice of the next leader does not, and nor does the pre-vote for a node that has missed a turn.

**Tried.** Allowing only for the nodes that had yet to answer did not work: the pre-vote was over its time the moment that the distant one answered.

An independent check then found that a leaving leader outbid its successor after a second, at any distance (BM06). It now allows five round trips.

**Cost.** A planned pre-vote can wait 1.6 s longer, while appends go on. A successor that dies half way is waited for as long as those trips.

**Test.** `TestADistantNewcomerIsSeatedWhileTheLogIsBusy`, at 200, 400 and 800 ms, and `TestALeaderDoesNotOutbidASuccessorThatWaitsForDistantNewcomers`.
