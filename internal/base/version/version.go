// Package version names the running program's release.
package version

import "runtime/debug"

// String returns the module version that the go command stamped into the
// program: a tag, a pseudo-version that names the commit, or "(devel)".
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
