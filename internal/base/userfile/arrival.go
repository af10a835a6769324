package userfile

import (
	"bytes"
	"time"
)

// A certificate's batch may be published well after its date: in format 3, or in an outage. No client
// can have heard of it before, so its file then starts with a line that says when that was.
const arrivalPrefix = "Arrived: "

// ArrivalLine returns that line, or nothing for the zero time.
func ArrivalLine(at time.Time) []byte {
	if at.IsZero() {
		return nil
	}
	return []byte(arrivalPrefix + at.UTC().Format(time.RFC3339) + "\n")
}

// Arrival returns the time in a file's [ArrivalLine], or zero if it has none.
func Arrival(data []byte) (at time.Time) {
	line, _, _ := bytes.Cut(data, []byte("\n"))
	if text, ok := bytes.CutPrefix(line, []byte(arrivalPrefix)); ok {
		at, _ = time.Parse(time.RFC3339, string(text)) // a damaged line is as good as none
	}
	return at
}
