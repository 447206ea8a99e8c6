// Package disk is the journal that the block store and the pack store both write through, and the small files beside it.
// A store adds only what its records mean, and its indexes. docs/design/storage.md explains the design, and gives the formats.
//
//	record.go    labels, and checksummed records
//	journal.go   appending records to a segment, and syncing them
//	trigger.go   when a sync is due
//	segment.go   segments' names, and finding their records after a crash
//	pool.go      when a journal moves on to its next segment, and where that file comes from; blank.go writes some in advance
//	failure.go   stopping at the first failed write
//	folder.go    files outside the journal, such as catalogs and indexes
//
// Neither store cuts off a torn tail, since each start begins a new segment. They differ in what a gap among the records means.
// The block store numbers its records, and keeps a prefix of them. In the pack store each record stands alone.
package disk
