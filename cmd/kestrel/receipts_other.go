//go:build !linux

package main

import "os"

func startWriteback(*os.File) {}

func maxOpenReceipts() int { return filesAtOnce }
