// Labnode is the least program that can be a node of a cluster under faults. Bugs are planted in it.
package main

import (
	"log"

	"example.com/kestrel/internal/cli/noderun"
	"example.com/kestrel/internal/faults/machine"
)

func main() {
	noderun.DivertOn(machine.For)
	log.Fatal("usage: labnode node run --config FILE")
}
