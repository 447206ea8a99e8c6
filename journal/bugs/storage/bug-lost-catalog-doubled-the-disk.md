# After a lost catalog, old bodies did not count against the retention

**Found by** an independent check of the core (Q01).

**How it showed.** One bit rotted in `packs/catalog`. That node's packs grew to 275 MiB at a retention of 128, where its peers had 160.

**Cause.** A scan gives only each pack's last height. So each old segment counted at height 0, and was kept until the log passed its packs' last heights.

**Fix.** A start takes the listing heights from the segment's index file, for the packs that the scan has found.

**Cost.** One small read for each segment that the catalog does not describe. A segment that has no index file, or a pack that was listed after the file was written, is still kept until its last height.

**Test.** `TestRetentionOutlivesTheCatalog`.
