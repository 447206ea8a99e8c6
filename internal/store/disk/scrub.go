package disk

import "time"

// Bounds on the pause between two passes of a scrub, whether of a disk or of the archive.
const (
	// LeastScrubPause keeps a short log from being read without end.
	LeastScrubPause = 2 * time.Second
	// LongestScrubPause keeps damage to a long log from lying unseen for much more than one pass.
	LongestScrubPause = time.Hour
)
