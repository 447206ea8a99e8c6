// Labnode is the least program that can be a node of a cluster under faults. Bugs are planted in it.
package main

import (
	"log"

	"example.com/kestrel/internal/faults/machine"
)

func main() {
	machine.Divert()
	log.Fatal("usage: labnode node run --config FILE")
}
