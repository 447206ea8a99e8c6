//go:build !linux

package volume

import "errors"

func deviceOf(string) (string, error) { return "", errors.ErrUnsupported }
