//go:build !linux

package priority

// Elsewhere a niceness belongs to the whole process.
const canLower = false

func lowerThread(Class) {}
