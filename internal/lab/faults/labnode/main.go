// Labnode is the least program that can be a node of a cluster under faults. Bugs are planted in it.
package main

import (
	"log"

	"example.com/kestrel/internal/lab/faults/machine"
	"example.com/kestrel/internal/tools/cli/noderun"
)

func main() {
	noderun.DivertOn(machine.For)
	log.Fatal("usage: labnode node run --config FILE")
}
