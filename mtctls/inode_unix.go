//go:build unix

package mtctls

import (
	"io/fs"
	"syscall"
)

// inode tells a file from another that took its place with the same size and time.
func inode(info fs.FileInfo) int64 { return int64(info.Sys().(*syscall.Stat_t).Ino) }
