# A follower that could not hear the candidate took every turn

**How it showed.** An independent tester cut the link between the two followers of three, and restarted the leader. No append was taken in 240 s, though the restarted node reached both others.

**Cause.** Each follower could book a round, and neither could open one, with one firm answer and one recalled.
Neither heard the other's campaign, so each asked for a pre-vote all the while. The restarted node answered that as soon as it had tired of the other, and put off its own campaign.
[The order of standing](bug-candidates-take-turns.md) bound only the nodes that heard the candidate.

**Fix.** Each node keeps the order in which candidates have had their turns since the last leader. One that has had a turn must leave a stuck candidate alone for longer: the first of them by 1 s, the next by 2 s, and so on.
A node holds both itself and those that ask it to that. So the nodes that have not stood go first, and then the one that stood longest ago. A liar can move only itself in that order. No safety rule and no message has changed.

**Tests.** `TestALeaderThatRestartsBetweenTwoCutFollowersGetsItsTurn` and `TestNoStuckCandidateStandsAgainBeforeTheOthersHaveStood` in `internal/lab/sim`.
Also, once, 250 random sets of cuts and restarts among 3, 4, 5 and 7 acceptors, each with a node that could win and two or more that could only book. All of them ended. Before the fix, 49 had not after 200 s.

**Cost.** A second turn behind a live, stuck candidate comes some seconds later: at most one for each node that has stood. A first turn, and an election after a candidate has died, wait no longer.

## What is left

At first each stuck candidate could still have its turn, of 4 s and then twice as long. Two took 12 s, three 28 s, and four a minute. Five of the 250 took over 45 s, and the longest 80 s.
The doubling is what lets a slow candidate finish, so shorter turns were not tried.

But the pre-vote already shows whether a candidate's backers could open a round. One whose backers could not now waits 2 s before it books, and one that can win goes first
(`TestStuckCandidatesLeaveTheFirstTurnToOneThatCanWin`). It must book in the end, or no operator could vouch. So the advice to vouch comes 2 s later.
Our first try timed those 2 s for each campaign. `TestRogues` found that a liar could then outrank each in time, for ever. The wait now outlasts a campaign.

A node that could win, and comes back during a stuck candidate's turn, still waits for the end of that one turn.
