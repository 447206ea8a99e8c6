//go:build !unix

package peer

// writeNoWait leaves it all for an ordinary write.
func writeNoWait(uintptr, []byte) (int, error) { return 0, nil }
