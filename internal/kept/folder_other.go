//go:build !unix

package kept

import "os"

// Windows needs no lock, because it removes no file that is open. It has no sync for a folder.

func lock(*os.File)           {}
func isLocked(*os.File) bool  { return false }
func syncFolder(string) error { return nil }
