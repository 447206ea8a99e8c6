// Package container reads the limits that the operating system sets on this process.
package container

// Files returns one part in so many of the files that the process may have open, but no more than most, and at least one.
// Whatever callers can hold open is bounded by such a share, so that they cannot take the files that the disk needs.
func Files(parts, most int) int { return max(1, int(min(uint64(most), fileLimit()/uint64(parts)))) }
