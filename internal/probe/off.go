//go:build !bed

package probe

// Tracing is a constant, so that the compiler removes all that it guards.
const Tracing = false

// Trace does nothing.
func Trace(...any) {}

// Number returns usual.
func Number(_ string, usual int) int { return usual }
