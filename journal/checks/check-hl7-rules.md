# An independent check of the HL7 bridge's rules

One attempt, at 066ad08d, by a model that did not write the code. It used `kestrel dev up` with three acceptors, real bridges, and its own sender and listener.

| Rule | Verdict |
|---|---|
| Class 2: a batch has its count, and `^~\&` stands only in headers | Held |
| Class 3: `AE` rests on the bytes, or on an entry that stops every earlier copy | **Broken** in two ways. One is fixed. The other was admitted, and is open |
| Class 8: one connection keeps the log's order | Held |
| Promise 55 | Held under faults. False in the two cases of class 3 |
| Promise 56 | Held under faults. False for a bare line among line feeds |

## Under faults

Six senders used two bridges for 150 s, with a few busy patients. They sent single messages and batches, in three kinds of line end, with conditions, merges,
clashing ids and racing cancellations. Two more bridges delivered, one in each order. Their listeners refused 2% of messages four or six times, and hung up after accepting 0.5%.

Each run had 46 faults: 15 kills of a receiving bridge (8 with no quorum), 5 pauses of one, 5 kills and 4 pauses of both delivering bridges,
5 kills and 5 pauses of a node, and 7 pauses of two nodes. There were no power cuts or replacements.

| | Before the fixes | After |
|---|--:|--:|
| Frames sent; with no answer | 3,429; 201 | 3,404; 190 |
| `AA`, `AE`, `AR` | 3,945, 1,209, 431 | 3,923, 1,196, 439 |
| Entries in the log | 3,945 | 3,923 |
| `AA` but missing, changed, misplaced or there twice; `AE` but there | 0 | 0 |
| Not delivered, changed or out of order | 0 | 0 |
| Repeats, of those that kills and lost answers allow: the log's order | 17 of 22 | 18 of 22 |
| The same, by patient | 19 of 24 | 17 of 22 |

## Inputs

| Kind | Tried | Result |
|---|--:|---|
| Class 2: counts, trailers, hidden and quoted headers | 19 | 16 refused, 2 taken rightly, and finding 7 |
| A stall at a stray 0x1C; a byte at a time | 2 | `AE`; `AA` |
| Class 3: a copy waits in a paused bridge while its resend gets `AE` | 5 | 3 stayed out. Findings 1 and 2 |
| P1: line ends | 19 | 11 delivered rightly, 5 refused, 3 in finding 5 |
| P2: types of identifier | 10 | 5 under the right key, 5 refused |
| P6: a listener's answers | 24 | 21 understood at once. 3 were no `AA` of that message, which waited |
| P7: padding, and frames of up to 40 MiB | 19 | 8 taken, 8 too large and refused with the next frame served, 3 in finding 8 |
| P8: character sets, with user-defined characters | 56 | 50 right. 6 refused: no MSH-18, or JIS X 0213 alone |
| P10: marks and wide text, at the bridge | 11 | 3 taken, 8 refused. Only 4 refusals name the encoding |
| P10: at `append`; in a cursor | 6; 3 | Findings 6 and 4 |
| U1: filters; a changed filter | 14; 4 | No message can be lost in silence |
| U2: a second bridge | 6 | Finding 3 |
| U5: `append --file` | 8 | 6 stored exactly, 2 refused for their size |
| U6: repeated and empty flags | 11 | Two names are refused. Of two numbers, as in `--from 1 --from 2`, the last counts |

## Findings

1. **Fixed: an order landed after its `AE`.** An ORM places number 7. The pharmacy's RDE for it lies in a paused bridge. An ORM cancels 7, so the RDE's resend gets `AE`.
   A new ORM places 7 again, which lifted the refusal. The bridge woke, and the old RDE landed behind the new prescription.
   Test: `TestAnOrderStaysRefusedWhenItsNumberIsPlacedAgain`. The options below were reasoned, and only the last was built.

   | Option | Why not, or why |
   |---|---|
   | Answer `AR` | The sender would repeat the old RDE until the number was placed again, and it would land |
   | Let an ORM's order spend the cancellation for an RDE too | The RDE would follow its cancellation |
   | **No later entry lifts a refusal** | It has a cost with no fault: if a number is cancelled before its first RDE and placed again, the new RDE gets `AE` too, and needs a new number |

2. **Open: a mark beyond the end of the log.** [It was admitted](../design/hl7-safe-defaults.md#refusals-that-rest-on-no-entry) by reasoning, and is now seen.
   The resend got `AE`, the log grew past the mark, and the paused bridge appended the first copy. It takes a mark that the log never gave.
3. **Fixed: a symbolic link to a cursor got round its lock.** The second bridge ran, and replaced the link with a cursor of its own. Test: `TestALinkIsNoWayRoundACursorsLock`.
4. **Fixed: a cursor with a byte order mark, or in UTF-16,** stopped the bridge with "invalid character". Test: `TestACursorMayBeEditedOnWindows`.
5. **A limit, now in the guide.** Where line feeds end segments, a line with no `|` (`ZPI`, `ROL`, only blanks) is delivered as the end of the field before it: RXE-5 became `mg\nZPI`.
   It is the converse of the admitted `BID|`: nothing tells it from a note's last line.
6. **Open: `kestrel append` takes UTF-32, and UTF-16 with no mark.** It exits 0, and two lines make three entries with zero bytes in them.
   Only detection around the library's call could refuse them, and none was added.
7. **Within the rule's words.** A lone message that hides an indented one with other delimiters (`MSH|$~\&`) gets one `AA`, as one entry. In a batch the count would catch it.
8. **Left.** A byte 0xFF straight after a frame is text, so that frame had no answer in 12 s. A doubled 0x0B, and an empty frame, get an `AE` with no id.

## The changed tests

Each was read against 0161e2d's. Seven faults were planted in the code, and the package's tests caught four. The other three are the gaps marked below.

| Old test | Now | As strict? |
|---|---|---|
| The three known bugs of `batch_knownbug_test.go` | `TestABatchWithNoCountIsRefusedWhole` | Stricter: the same messages, and nothing lands |
| `NoMessageOfABatchIsTakenWithoutItsRest`, `APaddedHeaderIsNotTakenForProse`, `ALineWithTheEncodingCharactersIsNotTakenForProse` | `TestABatchIsTakenAsItWasMeantOrNotAtAll` | Yes |
| `AnOrderThatANoteQuotesIsNotTakenForAMessage`, `AResendBehindALineFeedIsNotToldThatItFailed` | The same | **No.** Its refusals are, but no test took a batch of line feeds any more: two planted faults passed. `TestASoundBatchLandsOnceWithAnyLineEnds` catches both |
| `ABatchsEnvelope`, `FuzzParseBatch`, `ALineOfProseInANoteDoesNotSpoilItsBatch`, `ResendsGetThroughALongArchivedHistory` | With counts | Yes |
| `NoOrderOfABatchPassesOneThatWasNotAccepted`, `AResendThatABatchLeavesUntried…`, `AResendIsNotRefusedForALaterMessageOfItsBatch`, `BridgeTakesBatches` | `AR` for what is untried | Yes |
| `AMessageWithAStrayCopyIsNotRefusedForAnEarlierOne`, `AStrayThatCannotLand…`, both `ARefusalWaitsForACopy…` | `TestNoMessageLandsAfterItsAE` | Yes, since an untried message never gets `AE`. **It has one type of message and no paused bridge**, so it missed finding 1. No test covered that line |
| `KnownBugAResendBehindARefusedMessageCanLand…` | `TestAResendBehindARefusedMessageIsNotRefused` | Stricter |
| `AMessageWithAStrayCopyIsNotRefusedForItsMarksAge` | `AR` at both bridges | Yes. The check's first guess was that its last `AA` had been dropped wrongly. That answer needed the memory of strays, which the rule removes |
| `AMessageBehindARefusedOneIsNotAskedForAgain` | `…LandsOnlyIfItIsSentWithoutIt` | Yes, under the new rule. The old promise is given up: a sender that resends each `AR` lands a replacement without its cancellation |
| `KnownBugOtherPatientsPassARefusedMessage` | `TestNoMessagePassesARefusedOne` | Stricter |
| Tests of delivery by patient, `BridgeNeverLetsOneMessageBlockTheRest`, `BenchmarkDelivery` | They ask for that order | Yes. `TestBridgeKeepsTheLogsOrderIfAsked` kills a bridge in the other |
| `BridgeNeverTakesPartOfAnOrder` | The default refuses | Stricter |
| `BridgeWithNodeHL7` | `--require-final-cr=false` | Yes, by reading. It was skipped here |
| `ADeliveredMarkCoversNothingThatTheCursorPassedOver` | It sets `from` | Yes |
| `AnotherHospitalsCopyIsNotTakenForAResend`, `APatientHasOnlyOneKey`, the helper `inbound` | New arguments | Yes |
