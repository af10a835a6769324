package main

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/validate/observe"
)

// A lying front door may ask for any bytes as a name, and their refusal is noted.
func TestObservationPrintsNoControlCharacterOfOthers(t *testing.T) {
	const forged = "a.test  dns-01  passed\n\x1b[8m"
	var out strings.Builder
	printObservation(&out, observe.Observation{Name: forged, Problem: "rejectedIdentifier", Records: []string{forged}})
	if got := out.String(); strings.Count(got, "\n") != 3 || strings.Contains(got, "\x1b") {
		t.Errorf("it prints %q", got)
	}
}
