package policy

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The file of an amended policy is the founding file and then one more table, with
// a line for each amendment. The table is read here and not by the TOML parser,
// because it may be far larger than what that is given.
const amendmentsTable = "\n[amendments]"

// appendAmendments appends the table of the amendments that led to p, if any did.
func (p *Policy) appendAmendments(file []byte) []byte {
	if p.Revision() == 0 {
		return file
	}
	file = append(file, amendmentsTable+"\n# The first batch under each, and the signed amendment.\n"...)
	for _, q := range slices.Backward(slices.Collect(p.History())[:p.Revision()]) {
		file = fmt.Appendf(file, "%d = %q\n", q.First(), base64.StdEncoding.EncodeToString(q.Amendment().Marshal()))
	}
	return file
}

// withAmendments applies the table's lines to p. It checks their signatures, since
// people compare policy files by the founding hash, which does not cover them.
func (p *Policy) withAmendments(table []byte) (*Policy, error) {
	for line := range bytes.Lines(table) {
		text := strings.TrimSpace(string(line))
		if text == "" || text[0] == '#' {
			continue
		}
		next, err := p.withAmendment(text)
		if err != nil {
			return nil, fmt.Errorf("amendment %d: %w", p.Revision()+1, err)
		}
		p = next
	}
	return p, nil
}

func (p *Policy) withAmendment(line string) (*Policy, error) {
	key, value, _ := strings.Cut(line, "=")
	first, badKey := strconv.ParseUint(strings.TrimSpace(key), 10, 63)
	encoded, badValue := base64.StdEncoding.DecodeString(strings.Trim(value, " \t\"'"))
	if badKey != nil || badValue != nil || first < Delay {
		return nil, fmt.Errorf("want a line like %s", `1234 = "base64"`)
	}
	a, err := ParseAmendment(encoded)
	if err != nil {
		return nil, err
	}
	return p.Amend(a, first-Delay)
}
