//go:build !cgo

package main

import "errors"

func run(*settings, string, string) error {
	return errors.New("this program was built without cgo, and cannot load a token's module: build it with CGO_ENABLED=1 and a C compiler")
}
