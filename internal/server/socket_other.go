//go:build !linux

package server

// endWhenDead leaves a dead stream to the system's own timeout. Meanwhile it gives up its place as an idle one does.
func (*socket) endWhenDead() {}
