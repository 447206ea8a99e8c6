# A check of the fix for long stays, and of a changed rule

An independent tester read [the fix](../bugs/hl7/bug-hl7-long-stay.md), and tried it on unchanged nodes and bridges, with a bucket behind a delay. No answer was wrong. Three waits were found.

## What broke

| What happened | Control | Cause |
|---|---|---|
| A patient had 400 archived messages, half of them within the resend window. An order with `ZKC\|0` or a delivered mark, and a plain one on another connection, both got `AR` for as long as both were resent: about three minutes, in two runs | Two plain orders took 37 s. With a window longer than the log, `ZKC\|0` beside a plain order took under 60 s | One lookup is kept for a patient and hospital. The two begin at different positions, so each replaces the other's |
| A new bridge with a window of 100 answered `AR` for 50 s while the bucket hung, though the patient's entries were 12,500 back. So a shorter window, which two known issues advise, did not help | After one message about another patient, `AA` at once | The bridge takes the log's length to be 0 until a lookup has succeeded. This is older than the fix |
| With 105 MiB of history, an order with a delivered mark got `AR` 20 times in 200 s. With 400 small messages it took 100 to 110 s | With no mark, 32 s; and about 55 s | Its two lookups read and keep the same entries, and together pass 128 MiB. So the known issue's limits are about twice too high for it |

With that large history, a bridge's resident memory peaked at 565 MB. The 128 MiB bound only what is kept.

## What held

- **Between an `AR` and its resend**, a copy landed at another bridge, with and without a mark: `AA` with that position. The order's cancellation landed: `AE`. Another hospital wrote: the condition failed.
- An entry that was never delivered, in the kept part of a history, failed a delivered mark. Old resends, a clash of control ids and a refused batch got true answers.
- **A race.** 18 senders sent orders, copies, cancellations and marks for six patients to three bridges with short timeouts, through eight kills and pauses. Of 1,435 answers, 127 were for a lookup that was partly read.
  Against the log, no message was there twice, none of 89 conditions held wrongly, no order followed its cancellation, each `AA` had the true position, and no `AE` was for a message in the log.

## The tests

With the fix taken out, all seven cases of `TestResendsGetThroughALongArchivedHistory` fail. Tests fail too if the kept entries are dropped, or a slow success is not kept.
But the package's tests all pass without any one of three guards in `resume.go`, each of which, by reading, prevents a wrong answer:
that a kept lookup begins early enough, that it is for the same hospitals, and that the rest of the history joins it with no gap.
The fix's own tests also pass without the check of the era, and without the cut of entries below the position asked for.

## The changed rule of `recoveries.py`

**The old rule was wrong, and the new ones are as strict in all but the case that the documents allow.**
The API's and the threat model's documents say that a node keeps a given-up commit in `kept/before-era-*`, and that the audit then reports a recovered fork. Promise 42 does not forbid that.

- One run with seed 704 met the case. A node logged that it had saved such a file. The audit found a recovered fork just where era 3 began, and named no one. Without that one file it said "no fork".
- The same commit under another name in `kept/`, and a lost entry's receipt there, each made the second rule's audit exit with 3. So evidence that is given up anywhere else still fails a run.
- By reading, an undecided audit, a named node and a fork that is not recovered all fail the first rule.
- One limit: an audit reports only the lowest recovered fork, so of several such files only one has its position checked. Naming a node still covers all of them.

## Not tried

A recovery while lookups are kept. A log that discards entries, or has a short index. A lying node. More than 4,096 slow lookups, or many large ones at once. The change to the scenario `expiries`.
