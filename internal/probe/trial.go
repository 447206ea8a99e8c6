package probe

import (
	"os"
	"strconv"
)

// Trial returns a number from the environment, for timing variants of one build.
func Trial(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("T_" + name)); err == nil {
		return n
	}
	return usual
}
