//go:build !linux

package node

func allowHugePages(bool) {}
