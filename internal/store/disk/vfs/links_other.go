//go:build !unix

package vfs

import "errors"

// Link fails, since [Shared] could not tell of it.
func Link(string, string) error { return errors.ErrUnsupported }

// Shared reports whether [Link] has given a file another name.
func Shared(string) bool { return false }
