# Upgrades that roll

## The problem

Nodes could be restarted one at a time, but only with a program of the same wire version. Any change to a message, or to a rule of the
replicated state, meant stopping every node. [The protocol](../../docs/design/protocol.md#upgrades) has the rules that replaced this, and
[the runbook](../../docs/operate/runbook.md#an-upgrade) the steps.

## The choices

These were reasoned about, and not measured.

**One version for the log.** The plan was protobuf for unsigned messages, so that each pair of nodes could differ. That rewrites six protocols,
and does nothing for the replicated state, which needs a switch in any case. With the switch, messages can wait for it too.
Before it, two programs send the same bytes, so going back needs no code. The price is that a new message helps no one until the switch.

**A node's word is its node info.** That was already signed, ordered by a serial, and put in the log whenever it changed. It reaches replicas too.
We also considered a witness from every seat. A witness outlives its process by 4,096 blocks, so it would be no fresher, and it needs every seat to be up.

**The certificate is the fresh proof.** A corrupt leader can leave out the word of a node that went back to the old program.
So the block that switches carries the new version, and an old program cannot open it or vote for it. The leader can then strand only a minority,
each of which has run the new program, and only if two hospitals ask for the switch. If it then stops voting itself, the log waits until one of them installs that program again.

**The version is in every block.** It costs one byte a block, and nothing for an entry. With the version only in the state, an old program would
take later blocks on its disk for damage, and a recovery would take them for the end of the log. Blocks are also decoded off the loop, where there is no state to ask.

**Two hospitals.** With one, a corrupt operator could end everyone's way back, and cut off the replicas that were not yet upgraded.
The first request is never cancelled, since a member that could cancel it could do so for ever without being named.

**Only seats are waited for.** Of a thousand replicas one is always down, and any of them may be corrupt. The command warns of them instead.

**A running node does not exit on a peer's word.** One corrupt key could otherwise stop every node with a hello. A node that was left behind keeps running, and logs why it cannot follow.

## What was measured

Seven acceptors on one 32-core machine, over loopback, with `kestrel bench --rate 10000` for 40 to 60 s. Other work kept the load average between 30 and 100,
so the runs differ more from each other than from the controls. An upgrade is three rolls (new, old, new) and the switch: 21 restarts in 34 s, among them the writers' own node.
No append was lost or wrong, and there was no election. Times are in milliseconds, one figure for each run.

| Run | Longest gap | Worst second's p99 | Longest wait |
|---|--:|--:|--:|
| an upgrade | 67, 62, 28 | 104, 69, 28 | 113, 77, 47 |
| nothing done | 79, 47, 23 | 120, 45, 22 | 132, 56, 31 |
| three acceptors grow to seven, and then the leader and three more are removed (25 s) | 55 | 53 | 62 |

`TestAnUpgradeRollsAndRollsBackUntilTheSwitch` requires that appends go on while each node is down, and asserts no speed. It failed, as it should, when the
second program used its new message, its new encoding or its new rule before the switch, and when the check of the data folder was taken out.

## Left

- The second program is this tree with a patch. Nothing checks that a real release follows the rules, or that it leaves its data folder readable.
- No upgrade has run at the peak, on separate machines, or among random faults.
- A program keeps every version from the first. Dropping an old one will need a rule for new logs, which begin at the first.
- The client API, pack streams and the archive's objects have versions of their own, which the switch does not cover.
- Every founder now adds its node info to the log when it first starts, since genesis has no versions.

## What one corrupt key can do

| One corrupt key of | Can | Cannot |
|---|---|---|
| a seated member | hold up the switch until it is replaced; the refusal names it | speak for another member's program |
| the leader | leave out node info or the request, until it is replaced. If it leaves out that members went back, and two hospitals ask all the same, a minority may be left on the old program | switch unasked, or to a version that a seated member has never run, or that a majority does not run now |
| a node with no seat | have the command ask for `--leave-behind` | hold up the switch |
| an operator | complete a switch that another hospital has asked for, while every seated member has the version | switch alone, or cancel another's request |
