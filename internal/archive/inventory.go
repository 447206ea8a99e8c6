package archive

import "example.com/kestrel/internal/ranges"

// An Inventory is what one node's disk holds, as far as the archive is concerned. No set in it is changed afterwards.
type Inventory struct {
	Held   ranges.Ranges // the blocks whose outlines are there
	Whole  ranges.Ranges // those that have every body too
	Proven ranges.Ranges // the blocks whose headers and certificates are there
	Copies ranges.Ranges // the blocks of which it may have a body, even with no outline

	// Due is the blocks that would leave the disk, whole or in part, with the files that the node would delete now. All are below KeepFrom.
	Due ranges.Ranges
}
