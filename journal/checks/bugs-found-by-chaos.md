# Bugs found by fault runs

Each was found on real processes, by `kestrel-lab chaos` unless it says otherwise. "The disk run" was a throwaway loop
over `internal/lab/faults`, about 30 runs of 40 s, that harmed one disk again and again and demanded health within 6 s.
Each named test fails without its fix.

## A vouch left the cluster with no slack

Three of seven disks were erased and a fourth node restarted. `vouch` returned once a leader was elected. The next round,
which renews the matchmakers, needs the old ones' stops, so it was short of the same quorum, for good. Seeds 2, 6, 8, 10, 15.

*Fix:* `Vouch` goes on until its node is seen in new seats. (The first fix waited until no live peer lacked one, and failed
once on an overloaded machine. Probably a follower answered, and a follower hears few peers.) *Missed because* the simulator's operator vouches over and
over, and the other tests asked only that appends go on. *Test:* `TestOneVouchBringsBackHealthAfterThreeDisksAreLost`.

## A node that started on a full disk exited

One that was already running waited for room. Seeds 16 and 17, where a loss of power fell inside a full disk.

*Fix:* a full or failing disk is waited out at start too. *Missed because* no test combined the two faults.
*Test:* `TestANodeThatStartsOnAFullDiskWaits`.

## A deaf leader stopped the log for good

It could send and not hear, so it stepped down and then canvassed for ever. Each canvass put off every other node's
election, though four of five were sound and connected. Seeds 15, 16, 21, 26, 27.

*Fix:* a canvass puts off an election only once. *Missed because* the simulator healed everything before it demanded progress;
it now leaves a minority dead, deaf or mute. *Test:* `TestADeafLeaderIsSucceeded`.

## A promise whose block was lost stopped every election

After a loss of power on all five, one damaged disk remembered a tip that it could not supply. The candidate dropped that
promise, asked again, and counted each repeat as a new answer. So the second of quiet that recalled answers need never came,
though the other four were a quorum. The disk run.

*Fix:* a dropped node gets one more grace, and its repeats are not new. *Missed because* the simulator's disks are whole,
old or empty, never partly rotten. *Test:* `TestAPromiseWhoseBlockIsLostDoesNotHoldUpTheElection`.

## Rotten evidence was mended at two blocks a second

Repair starts from the proposal above a hole. In a run of damage it found that one bad too, rested half a second, and moved up
by one, until the scrub got there. That took 6 to 10 s on a small disk, and would take hours on a large one. The disk run.

*Fix:* a bad proposal has the next 2,048 read at once. *Missed because* tests damaged single records, on logs that the scrub
covers in a moment. *Test:* `TestARunOfDamagedProposalsIsFoundAtOnce`.

## A quorum behind a thin link stopped instead of slowing

Seed 68: three acceptors, one mute, and the leader's links held to 680 KB/s under a load of several times that. Receipts
took 1.5 s, then 6 s, and then stopped. No answer was wrong. The same set-up with 2,500 appends a second repeats it: in two
runs of two, nothing was acknowledged from the 15th second to the 60th.

The likely cause, from reading the code: a fetch is repeated every second and each reply may take six; gateways resend
everything every second; the copies fill the link; and the leader steps down after 3 s without a commit.

| Tried, each on top of the last | Longest time with no receipt, in two runs of 60 s |
|---|---|
| nothing | 45 s and 45 s, to the end of the run |
| drop frames that have queued for a second | 25 s and 35 s |
| double the fetch timeout, up to 16 s | 30 s and 45 s |
| let resends back off to 8 s | 30 s and 35 s |

None was a cure: they spaced the copies out, but the first copy alone, up to 24 MB, was half a minute of the link.

*Fix:* a gateway has a throttle, whose limit halves when entries queue for 250 ms and doubles when they do not; the longer fetch timeout was kept
too. The same set-up then acknowledged a steady 1,150 a second, in two runs of 36 s. *Missed because* the simulator's links have
delay and loss, but no width. *Test:* `TestAStalledLogIsSentLittleAndAQuickOneMuch`.

An independent review then saw that a log which is simply slow, at over 250 ms a commit, would hold the limit at its least for good. Letting the limit
learn the log's pace brought the collapse back in five runs of five, until gateways also waited three times their last commit's wait before they resent: eight
steady runs of eight. A log slower than 650 ms a commit still gets only the least limit, of 128 KiB a gateway.

## A released node reported on another replacement for ever

Seed 3055: two replacements overlapped, and both finished, but the operator's call for the second never returned. We infer, from the logs and the code, that
it was watching through the first one's leaver. A released node is sent no more of the log, but still hears pulses, so it seemed alive and its report kept changing.

*Fix:* it ends the call, and the client asks elsewhere. *Missed because* the other tests of overlapping replacements ask through a node that stays.
*Test:* `TestAReleasedNodeStopsReportingAnotherReplacement`.

## Not the system's fault

Seed 1087 erased three of seven disks just after a fourth node restarted. Appends went on but the matchmakers had no quorum, and the status rightly asked for a vouch, which the run
never gave. It now does, if its own budget allows one and the status has asked for 5 s. An independent check rejected our first version of that as looser.
Before that, about thirty runs failed because local clusters took ports from a range that those machines give to outgoing connections.
