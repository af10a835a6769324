// Package upgrade holds only tests. They show that a consortium which the first
// release founded and ran goes on under this build, with nothing lost.
//
// The drill builds that release from the repository's history, and runs it. The
// plain test needs no history: it starts from disks that the drill has saved, by
//
//	go test -tags drill ./internal/lab/upgrade -run TestSaveDisks -save
package upgrade
