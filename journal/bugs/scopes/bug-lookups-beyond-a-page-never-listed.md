# Lookups beyond the first 4,096 of a patient were never listed

**How it showed.** An independent check had a screen look one patient up 7,000 times (V01). A clerk's later lookup was answered, and no call could list it.

**The cause.** A report kept the first 4,096 lines of each node, and had no pages.

**The fix.** `Disclosures` has pages of 16,384 lines, in order of time and then of a hash of the line. The Go client asks for them all. A caller that does not still gets the `missing` line.

**The test.** `TestPagesListEveryLookupOnce` and `TestDisclosuresComeFromEveryPage`.

**The cost.** Each page is a search of its own.
