//go:build !linux

package birthmark

// born returns "", since a program that copies files can set that time on these systems.
func born(string) string { return "" }
