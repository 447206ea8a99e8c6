# A silent store held up reads that peers could serve

**Who found it.** An independent check of storage (S13).

**How it showed.** MinIO stopped answering. A node gave no old entry for 90 s, though its peers held them all.

**Cause.** For blocks below `KeepFrom` a read waited up to a minute for the archive before it asked peers. A call lasts five seconds.

**Fix.** The archive gets a start of 2 s, and peers are then asked too. Once they have outrun it, its start is 250 ms until it wins again. This does not rest on the node's knowing of the outage, which a replica may not.

**Cost.** A slow archive moves old reads to the peers that have the blocks.

**Tests.** `TestASilentStoreHoldsUpNoReadThatPeersCanServe`.
