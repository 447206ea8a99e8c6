//go:build !amd64 || purego

package lanes

var available = false

func blocks1(*state, *byte, int)                { panic("lanes: no assembly") }
func blocks2(*state, *state, *byte, *byte, int) { panic("lanes: no assembly") }
