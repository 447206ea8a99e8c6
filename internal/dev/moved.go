package dev

import "example.com/kestrel/internal/node/birthmark"

// adoptCopy lets a cluster start whose whole folder has been copied. No node is left that could be newer than the others.
func (c *Cluster) adoptCopy(names []string) error {
	for _, name := range names {
		if birthmark.Judge(birthmark.Place{Dir: c.path(name)}.Path()) == birthmark.Original {
			return nil
		}
	}
	for _, name := range names {
		if err := birthmark.Adopt(c.path(name), c.path(name, "data")); err != nil {
			return err
		}
	}
	return nil
}
