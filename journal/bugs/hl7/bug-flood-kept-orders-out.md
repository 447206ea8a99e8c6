# A flood of one patient's key keeps that patient's orders out

A bridge appends on the condition that the patient is unchanged since its lookup. One faulty client that wrote the key without a break failed that condition every time.

| Option | Why not, or why | |
|---|---|---|
| A condition that covers only one hospital's entries | The real cure, and proof against a corrupt hospital too. It changes a signed format and the replicated state | reasoned |
| After some losses, append with no condition, under a writer id made from the patient | A writer belongs to one certificate, so two bridges could both land. And a copy could land after its `AE` | reasoned |
| A fixed rate for each key | It would slow every busy key, though nobody is kept out | reasoned |
| The leader holds back packs with the key | It delays all of a hospital's entries in those packs | reasoned |
| The flooder's own node pauses it while someone is starved | Every node sees refusals in the blocks, so it needs no message. With no refusals it costs one atomic read for each request | built, and removed |

On three real nodes over loopback, with four flooders, five orders took 77 to 135 ms. Without the pause, three took 74 to 777 ms, and the fourth got `AR` after its whole minute. One run each.

The first form of that test had one flooder, and passed without the fix: over loopback, one client leaves gaps as long as an append.
The failing run also pointed to a second cause. Each try looked through the whole flood again, and so would in the end outlast any pause. The bridge now keeps any lookup of more than one page.

## Why the pause was removed

An independent check found that it let any hospital hold up another's ordinary orders. The code is `internal/packer/turns.go`, in the history.

- A hospital can feign starvation, by losing to its own entries. A loss every two seconds kept a contest open for ever, and with it the count of each system's entries.
  On a virtual clock, a system that ordered for that patient once a minute waited a second for its seventeenth order, and for each one after. So did all that was behind it on its stream, for any patient.
- Counting a rate would spare that system, but not one with a busy key. A node cannot tell a feigned loss from a true one.
- Heeding only the losses of the node's own hospital is safe from other hospitals, but does nothing about their floods, and lets one key slow another.
- While any contest was open, every node decoded and hashed every entry once more.
- It did not cure the bug. A corrupt node, or a client that signs its own packs, was not paused. And a lookup and an append had to fit in the pause:
  on starved cores orders took up to 39 s, and five got `AR` after a minute. So its test on real nodes was switched off.

The bug is open, as `TestKnownBugAFloodOfOnePatientsKeyKeepsItsOrdersOut`. It needs the first option.
