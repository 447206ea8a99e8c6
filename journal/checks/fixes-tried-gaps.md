# The fixes to gaps were tried

An independent tester tried six fixes on real nodes, as of `1cb6f93`. One broke.

## What broke

[Doing without a gap's evidence](../bugs/archive/bug-gap-without-evidence.md) let leavers go that had the last way to sound entries.
The archive lost one segment, which was written off. All three acceptors still had its evidence, so every earlier entry could be read.
They were replaced together, and were paused just after the handover. The newcomers took that silence for "no peer has it". The leavers were released, and erased.

The status said healthy, since the newcomers still had a few headers in memory. After a restart no block before the gap could be read from the log, though none was written off.
Nothing was lost without the pause. Nor was it with the code before the fix, which kept the leavers.

## What held

- **Two gaps and a restore.** Reads by position and by time were compared with a copy of the log at 53 places: with no gap, at each step of writing off, and after a backup was put back.
  None began at a wrong entry. "Discarded" was said only of what was written off, and named a start that was right as far as those places show.
- **Lookups** had every entry of the range that they stated, and failed if that was less than was asked. After the backup was put back, with `lost=` still set and no restart, they still began above the gap.
- **The status** was not healthy while a gap or what it cut off was not written off, nor after one more segment was lost below. It named the same blocks as the recovery. A dead acceptor was replaced meanwhile.
- **A dead peer at a discarded block.** A call took 2.3 s, and lookups answered in 7 to 16 s.
- **A rotten top block.** The log went on in about a second, in two runs.
- **The list of a log that cannot go on** named a lost first, second or third segment of four, and failed.
- **A slow leader that hears only a leaver** made way. No append waited over 5.1 s, in one run.

The six commits removed or changed no line of an existing test. Two fakes gained a method, which leaves the older tests as strict.

## Not tried

Buckets, `expire=`, `from=`, replicas, liars, and resends across a gap. The last four fixes got little more than the cases that first showed their bugs.
