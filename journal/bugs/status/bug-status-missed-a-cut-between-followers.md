# The status did not see a cut link between two followers

**How it showed.** An independent tester cut the link between the two followers of three. The status said "Healthy. It can take 1 more failure." for as long as the cut lasted. The leader was then killed, and the log stopped.

**Cause.** The leader judged only its own links. The next leader needs the others.

**Fix.** Acceptors already pinged each other, and now ping the matchmakers too. Each names, among its own problems, the seated members that have not answered for 6 s.
If two acceptors name each other, or one names a matchmaker that is no acceptor, and the leader has heard both for 6 s, it names the link and the log is not healthy. The count leaves out one end of each such link, whichever costs less, so the seats that are left all reach each other.
So whatever one member says or leaves unanswered costs at most its own seat, which it could already give up. A member that was down, or has just come back, is not taken for cut off.
No message has a new field, and nothing but the status acts on the list. A leader of an older build shows it as that member's own problem.

**Tests.** `TestTheStatusShowsACutLinkBetweenTwoFollowers` in `internal/lab/sim/whole`. `TestACutLinkBetweenFollowersCostsTheStatusOneSeat`, `TestACutLinkToAMatchmakerCounts`, `TestWhatOneMemberSaysOfItsLinksCostsOnlyItsOwnSeat` and `TestAMemberThatWasAwayIsNotTakenForCutOff` in `internal/lab/sim`.

**Cost.** The count can be too low: five with one cut link are said to take one failure, and can take two. `kestrel revoke` goes by that count, so it may ask for `--force` during a cut.
While a member is silent, each acceptor has room for three problems of its own, and not four. A matchmaker that is no acceptor answers four pings a second from each acceptor.

**Limits.** A cut shows after about 7 s. It is hidden again for 6 s after a change of leader, or after either end restarts, and for longer where long round trips stretch the timeouts.
The list holds about 225 bytes of names. Links beyond that are not counted.

## One end's word

At first a link between acceptors counted only if both ends named it, so that a liar could not have links called cut. But a liar could then hide one of its own, and the log took one failure fewer than the status said.
The caution bought nothing. The count leaves out one end of each link, and every link that a liar names has the liar at one end. So it costs its own seat and no other, as its silence would.

One end's word is now enough (`TestALiarCannotHideACutLinkOfItsOwn`). In `TestWhatOneMemberSaysOfItsLinksCostsOnlyItsOwnSeat`, a member that names everyone used to cost nothing, and now costs exactly one seat.

## The count took exponential time

An independent check found that the leader tried both ends of every cut link. With 31 acceptors whose followers were cut in two halves, one count took 2 s on a busy machine.
With 31 matchmakers apart that no follower reached, it had not ended after 150 s. Each status and each scrape of the metrics starts one. Groups of seven took under 0.1 ms. This was shown on the function, and not on real processes.

It now makes 1,000 choices, and then leaves out the first end of each link. In groups of over 13 with many cuts, the count may therefore be lower than it need be, and never higher.
`TestManyCutLinksAreCountedQuickly` in `internal/consensus/paxos` runs out of time without that.
