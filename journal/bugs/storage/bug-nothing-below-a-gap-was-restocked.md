# Nothing below a written-off gap was restocked

**Who found it.** An independent check of storage (S04).

**How it showed.** After one small `lost=`, nodes with no limit on retention copied nothing below it, and the status said `Healthy`. All earlier entries were lost with the archive.

**Cause.** At a declared gap, restocking raised the height from which the retention counts.

**Fix.** It notes only the part that is gone, and goes on below. No step spans a gap's edge. Below a gap with no headers, skip hashes name the first block.

**Cost.** Those nodes copy what their retention asks for.

**Tests.** `TestRestockingGoesOnBelowAGapThatIsWrittenOff`.
