//go:build !unix

package bench

import "time"

func nap(d time.Duration) { time.Sleep(d) }
