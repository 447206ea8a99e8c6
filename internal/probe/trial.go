package probe

import (
	"os"
	"slices"
	"strings"
)

// Trial reports whether KESTREL_TRIAL names a change that is being measured.
func Trial(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("KESTREL_TRIAL"), ","), name)
}
