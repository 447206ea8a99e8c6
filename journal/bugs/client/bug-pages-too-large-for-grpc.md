# A few large entries kept gRPC clients from a patient's history

**How it showed.** With `google.golang.org/grpc` at its defaults, a lookup with receipts of a key that had three entries of 1 MiB failed with `resource_exhausted`, and asking again did not help.
A plain read of a block of five such entries was too large as well. Any writer can add those to any key.

**The cause.** A page ended only between blocks, and common libraries take 4 MiB.

**The fix.** A page of decoded entries is cut at 3 MiB. A stream sends the rest as further pages.

**The tests.** `TestPagesOfPlainEntriesFitWhatGRPCLibrariesTake`, and `TestPagesOfPlainEntriesFitAtAGatewayOnlyNode`, since an independent tester found that the three cuts there had none.

**The cost.** A large block is read again for each page that is asked for apart. A caller that wants spans, or a batch's receipts, must still raise its library's limit, as [the guide](../../../docs/use/api.md) now says.
