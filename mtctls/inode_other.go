//go:build !unix

package mtctls

import "io/fs"

func inode(fs.FileInfo) int64 { return 0 }
