//go:build !linux

package links

import (
	"context"
	"errors"
	"os/exec"
)

var errNotLinux = errors.New("kernel shaping needs Linux")

// Isolated is always false here.
func Isolated() bool { return false }

// Isolate always fails here.
func Isolate(context.Context, ...string) (*exec.Cmd, error) { return nil, errNotLinux }

func newKernel(float64) (Network, error) { return nil, errNotLinux }
