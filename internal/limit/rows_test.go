package limit

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
)

var rewrite = flag.Bool("rewrite", false, "write the tables into the manual")

func TestTheManualHasEveryLimit(t *testing.T) {
	checkTable(t, "../../docs/owners/providers.md", "| Through ACME | Counted for each | An hour | The operator's setting |", ACME, func(r *Row) (string, string) {
		return strconv.Itoa(r.Refill), strings.Replace("`"+r.Setting+"`", "``", "none", 1)
	})
	checkTable(t, "README.md", "| What is counted | For each | At once | Comes back |", others, func(r *Row) (string, string) {
		if r.Per == 0 {
			return amount(r), ""
		}
		return amount(r), fmt.Sprintf("%g a second", float64(r.Refill)/r.Per.Seconds())
	})
}

func amount(r *Row) string {
	switch {
	case !strings.HasPrefix(r.Counts, "bytes"):
	case r.Most%(1<<20) == 0:
		return fmt.Sprintf("%d MiB", r.Most>>20)
	case r.Most%(1<<10) == 0:
		return fmt.Sprintf("%d KiB", r.Most>>10)
	}
	return strconv.Itoa(r.Most)
}

// checkTable compares the table under a heading with the rows, whose last two cells are given.
func checkTable(t *testing.T, page, heading string, rows []*Row, cells func(*Row) (string, string)) {
	t.Helper()
	text, err := os.ReadFile(page)
	before, rest, found := strings.Cut(string(text), heading)
	if !found {
		t.Fatalf("%s has no table that begins %q (%v)", page, heading, err)
	}
	got, after, _ := strings.Cut(rest, "\n\n")
	var want strings.Builder
	want.WriteString("\n|---|---|---|---|")
	for _, r := range rows {
		third, fourth := cells(r)
		fmt.Fprintf(&want, "\n| %s | %s | %s | %s |", r.Counts, r.Each, third, fourth)
	}
	if *rewrite {
		if err := os.WriteFile(page, []byte(before+heading+want.String()+"\n\n"+after), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if got != want.String() {
		t.Errorf("%s is stale: run `go test ./internal/limit -rewrite`, which makes its table:%s", page, &want)
	}
}
