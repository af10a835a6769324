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
		"brief":  brief,
		"count":  count,
		"plural": plural,
		"short":  func(h mtc.Hash) string { return h.String()[:10] },
		"utc":    utc,
		"clock":  clock,
		"dated":  dated,
		"join":   strings.Join,
	}
}

func utc(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") }

func clock(t time.Time) string { return strings.TrimSuffix(t.UTC().Format("15:04:05"), ":00") }

func dated(t time.Time) string { return t.UTC().Format("2 Jan ") + clock(t) }

// brief is about for a table.
func brief(d time.Duration) string {
	number, unit, _ := strings.Cut(about(d), " ")
	return number + " " + map[byte]string{'s': "s", 'm': "min", 'h': "h"}[unit[0]]
}

// about returns a length of time, roughly and in words.
func about(d time.Duration) string {
	switch d = max(d, 0); {
	case d < 2*time.Minute:
		return plural(uint64(d.Round(time.Second).Seconds()), "second", "seconds")
	case d < 2*time.Hour:
		return plural(uint64(d.Round(time.Minute).Minutes()), "minute", "minutes")
	}
	return plural(uint64(d.Round(time.Hour).Hours()), "hour", "hours")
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
