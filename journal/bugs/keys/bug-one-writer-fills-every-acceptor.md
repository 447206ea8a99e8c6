# One writer, with 0.6 MB, stopped every other hospital

**How it showed.** At 0ec0944 an independent check had a writer number its packs 2, 4, 6 and so on, and send them both directly and through another hospital's replica.
The other hospitals fell from 5,000 appends a second to under 10.

**Cause.** Packs that a replica passed on were counted against that replica's hospital, and the leader waited for each gap in turn.

**What became of it.** No fix was made for it. [The data path that replaced that one](../../design/five-copies.md) has no such flow control, so the attack had to be written again.
In that form, which may be weaker, three independent runs left the others 4,920 to 4,995 appends a second.

**Test.** None of its own. The attacks on pack streams in `kestrel-lab abuse` are the nearest. By default one writer may still send the whole peak, which is a known issue.
