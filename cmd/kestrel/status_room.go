package main

import (
	"fmt"

	"example.com/kestrel/admin"
)

// describeRoom gives the time that is left on the disks, unless the cluster is getting on by itself or that is over a week.
func describeRoom(s *admin.Status) string {
	const minute, hour, week = 60, 3600, 7 * 24 * 3600
	left := s.Room.SecondsLeft
	switch {
	case s.Room.Full:
		return " THE DISKS ARE FULL, so appends are refused."
	case left == 0 || left > week || s.Healthy || s.Working:
		return ""
	case left >= 2*hour:
		return fmt.Sprintf(" The disks will be full in about %d hours.", left/hour)
	case left >= 2*minute:
		return fmt.Sprintf(" The disks will be full in about %d minutes.", left/minute)
	default:
		return fmt.Sprintf(" The disks will be full in about %d seconds.", left)
	}
}
