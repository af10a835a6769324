// Package version names the running program's release.
package version

import "runtime/debug"

// Release is the number of the newest release in CHANGELOG.md.
const Release = "0.7.0"

// String returns the release, and the module version that the go command stamped
// into the program: a tag, a pseudo-version that names the commit, or "devel".
func String() string {
	built := "devel"
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		built = info.Main.Version
	}
	return Release + " (" + built + ")"
}
