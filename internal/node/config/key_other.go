//go:build !unix

package config

// checkPrivate passes every key, since files here have no modes.
func checkPrivate(string) error { return nil }
