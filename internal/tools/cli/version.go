package cli

import "runtime/debug"

// release is set by deploy/release.
var release string

// Version returns this program's.
func Version() string {
	if release != "" {
		return release
	}
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "(unknown)"
}
