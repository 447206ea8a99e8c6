//go:build !unix

package container

import "math"

func fileLimit() uint64 { return math.MaxUint64 }
