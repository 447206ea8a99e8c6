//go:build !linux

package noderun

func shortenTimeSlices() {}
