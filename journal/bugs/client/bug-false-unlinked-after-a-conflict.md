# A writer that went on after a conflict was always unlinked

**Found by** an independent check of the writers (R03).

**How it showed.** A restored writer met `ErrConflict`, asked `LastSequence`, and went on by `ResumeWriter`. Every try got `ErrUnlinked`, until the program dialled again.

**Cause.** The packer replaced the vouching link of 0 with the link after the refused entry, which was the latest of that id on the stream.

**Fix.** The client remembers which ids have failed on a stream, and [gives the next life a new stream](bug-two-writers-of-one-id.md).

**Cost.** One new stream.

**Test.** The last part of `TestTwoLivesOfAWriterShareAClient`.
