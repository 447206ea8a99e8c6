# Progress belongs in the pure core, not only safety

**Problem.** Voting rules are short. What stalls a real cluster is the rest: who stands for election, who fetches
what from whom, when a restarted node gets a seat, when a leaver may go. If that lives in goroutines, a simulator cannot reach it.

**Options** (reasoned about, not measured).

1. Acceptor, leader and matchmaker as three small state machines, driven by the node. Easiest to read one by one, but
   the simulator would need a second copy of the driver, and would test that copy.
2. One `Core` for the whole node, catching up and membership included. Larger, but the simulator tests what ships.

We chose 2, and kept safety in four files of it (`chain`, `acceptor`, `matchmaker`, `memory`). The other files can only
produce things that `ledger` checks.

**What it found.** The first 200 seeds had no safety failure and 7 stalls, all one bug. After a failed fetch a follower
turned from the leader to "a node that has committed more". When only pending blocks were missing there was no such node, so it
sent nothing, never failed again, and never turned back. It needed a lost proposal and then a lost fetch on a majority, which
no hand-written test of ours would have combined. `TestLostProposalsAreFetchedFromTheLeader` keeps it.

**Planted bugs** stay outside the core, in the simulated caller: sending before the sync, keeping a seat across a restart,
dropping the memory, an empty disk that speaks for old seats, a false holding, and lost stops. At the baseline the first seeds
to catch them were 0, 0, 0, 70, 9 and 0. Three of the six were caught by the audit of all statements, before they caused any fork, which
makes blame a sharper test of the protocol than agreement is. The 9 was luck: after the data path changed, a thousand or so seeds missed the
false holding, so the simulator now checks every release as it is committed.

**The baseline** is commit `200d9d4`. 10,000 seeds passed on its core: 1.55 million entries, 99,000 rounds, 390,000 losses of power, 58,000
erased disks and 12,000 old ones.

**Signing after the sync.** We signed a vote at once and only held back the sending. An audit of everything ever signed, sent or not, then
blamed an operator who had rightly vouched for a disk: the vote was lost in a crash, and the node's later promise contradicted it.
The core now returns an unsigned `Pledge`.

**One stall in 10,000 new seeds** (101103), near the end. An idle leader was cut off while another came, committed and died. It then heard a majority again, had
nothing pending to stall on, and could not be told that it was behind, since leaders fetch nothing. A leader now steps down when an acceptor has
committed more than it has proposed. `TestALeaderThatMissedARoundStepsDown` keeps it.
