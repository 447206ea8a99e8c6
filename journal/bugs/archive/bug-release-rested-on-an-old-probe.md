# A release rested on a probe that could be a minute old

**Found by** reading the code, after [the fix for drops](bug-probe-missed-lifecycle-rules.md).

**How it showed.** In a test, a bucket began to allow deletes just before a replacement, and the acceptor still found no fault. So it would have witnessed the release by the rule for a sound archive.

**Cause.** Only a drop repeated the probe. A node that dropped nothing probed once a minute.

**Fix.** An acceptor that finds no fault witnesses no release until a probe from after the departure has given a verdict. It probes again every 5 s while a leaver waits.
A waiver lifts that. An acceptor with `deletable_archive` does not probe, since nothing rests on the answer.

**Cost.** One probe at each acceptor for each replacement, beside the newcomer's catching up, and one every 5 s of a long wait.

**What is left.** A policy can be loosened just after any probe, or after the release.

**Test.** `TestAReleaseWaitsForAProbeFromAfterTheLeaverLeft`.
