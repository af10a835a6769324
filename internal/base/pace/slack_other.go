//go:build !linux

package pace

// SlackenTimers does nothing, since only Linux has a timer slack.
func SlackenTimers() {}
