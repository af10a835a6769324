package userfile

import (
	"fmt"
	"path/filepath"
	"regexp"
)

var urlStart = regexp.MustCompile(`^\s*[a-zA-Z][a-zA-Z0-9+.-]*://`)

// IsURL reports whether text is what people write for a bucket or a server, and never for a path.
// As a path, s3://bucket is a local folder named "s3:".
func IsURL(text string) bool { return urlStart.MatchString(text) }

// Anchor puts dir before each of a settings file's paths that is set and relative. It refuses a URL.
func Anchor(dir string, paths ...*string) error {
	for _, path := range paths {
		if IsURL(*path) {
			return fmt.Errorf("%q is a URL, and the setting takes a path on this machine", *path)
		}
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	return nil
}
