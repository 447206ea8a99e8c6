# A check of the fixes to keys, limits and pages

An independent tester read nine fixes, and tried them on real processes. Short certificates came from a registrar that was built with a shorter lifetime. The nodes and clients were unchanged.

## What broke

| Fix | What happened | Cause |
|---|---|---|
| The Python client's renewal | After a renewal, a lookup with a timeout of 6 s took 25 s behind slow links. Without one it ended at 6 s | The guard against slow answers was set only on the first TLS context |
| The same | An expired certificate that was put back in the file replaced a good one, and every call failed | Its dates were not checked |
| One key for an HL7 patient | An order was taken after its cancellation, if that had padded or escaped its number, or padded its code | The same fault, in ORC |
| The same | U+FE0F, U+034F, U+3164, U+115F, U+2800 and a combining accent each made a second patient | They are neither separators nor controls |
| Unread answers | Four streams that never read held a fifth of the same key for 87 s, where 30 s was stated | By reading, each has its 30 s in turn |

## What held

- **Operators.** One with a certificate of 45 s replaced a member, vouched for two disks, and began a revocation. Once it had ended, the command refused to run, and another hospital finished the revocation.
  With only `certificate.pem` renewed, it replaced a member again. A new node, a restart of all, new Go and Python readers and the old receipts all worked with the expired vouches in the lineage.
- **Python** went on appending past its old certificate's end.
- **Pages.** 54 reads and lookups of entries of up to 1 MiB, at an acceptor, a replica and a gateway-only node, with filters, limits and receipts: none skipped or repeated an entry, and no page had over 3 MiB.
- **Barred keys.** 83 shut-outs during about 2,900 calls, in protobuf, JSON, gRPC and gRPC-Web: no success was empty or short.
- **Limits.** 80 full batches, a stream of 600,000 entries and eight of 100,000 were all taken. Killing a program that did not read freed its quota, and its hospital's other key was not held up. Requests of 3 MB got errors of under 1.4 KB.

## The tests

Each fix was taken out, and its test failed. But `internal/server`'s tests all passed without the three cuts of pages at a gateway-only node, and without the API's refusal of an expired enrolment.

| Changed test | Is it as strict? |
|---|---|
| `TestKnownBugARequestOutlivesItsOperatorsCertificate`, replaced by a test of the fix and a narrower known bug | For dated enrolments, stricter. **But the old test still shows its bug**, since its enrolment has no date. No test or known issue covers that now, and the threat model does not except it |
| `TestWhatARecoveryEndedIsAForkOnlyIfTwoHospitalsAreStillHalted` | Stricter. It keeps both cases and adds one. It fails with the rule taken out, and with one node's word |
| The helper `hint`, of the tests of false hints | Stricter, by reading. A malformed envelope fails the test again |

No limit, timing, workload or seed was changed.

## Not tried

An expired operator's request that a corrupt node hands in, other than in the simulator. A root key's replacement, or a recovery, with dated enrolments. A real page of 88 MB. A third party's gRPC library. A revocation during a call.
