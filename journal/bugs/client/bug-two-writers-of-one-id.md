# An entry of one Writer landed behind another's

**Found by** an independent check of the writers (R01).

**How it showed.** Two `Writer`s of one id shared a `Client`, and one had no link. The log had A2, A3 and B4, and never B2 or B3.

**Cause.** All of a client's writers share a stream, on which the packer fills in a missing link from the id's latest entry. Nothing on the stream says which `Writer` sent an entry.

**Fix.** Two `Writer`s of one id share a stream only if both have links (`client/lives.go`). Otherwise the stream takes no more, is drained, and is replaced.
Stopping the earlier `Writer` was considered. It would end writers that work today, and need a table of every id that the client has used.

**Cost.** In that case the client's other entries wait for a new stream. Each entry costs two updates of a map, which was not measured by itself.

**Test.** `TestTwoLivesOfAWriterShareAClient`, in `internal/lab/e2e`, plays every interleaving of two short lives.
