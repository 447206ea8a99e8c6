# Line feeds changed a delivered dose's unit

**Found by** an earlier check of the bridge's rules, and shown on real processes (K33).

**How it showed.** An empty segment `ZPI` became part of the unit before it, and a note's line `BID|` became a segment.

**Cause.** Where line feeds end segments, nothing tells such lines apart, and delivery guessed.

**Fix.** The message gets `AE`. Those in the log are delivered as before.

**Cost.** A sender that uses line feeds and a rare standard segment must use carriage returns. So must one with a note's line of three capitals.

**Test.** `TestALineThatMayBeASegmentOrTextIsRefused`.
