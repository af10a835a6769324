package statuspage

import (
	"fmt"
	"html/template"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

func formats() template.FuncMap {
	return template.FuncMap{
		"count": count,
		"short": func(h mtc.Hash) string { return h.String()[:10] },
		"utc":   func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") },
		"join":  strings.Join,
	}
}

// count returns n with its thousands set apart.
func count(n uint64) string {
	if n < 1000 {
		return strconv.FormatUint(n, 10)
	}
	return fmt.Sprintf("%s,%03d", count(n/1000), n%1000)
}

// plural returns a count with its noun.
func plural(n uint64, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return count(n) + " " + many
}
