// Package upgrade holds only tests. They show that a consortium which an earlier
// release founded and ran goes on under this build, with nothing lost.
//
// The drills build each release from the repository's history, and run it. The
// plain test needs no history: it starts from disks that the first release left.
package upgrade
