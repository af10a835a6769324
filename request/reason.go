package request

import (
	"errors"
	"fmt"
	"strings"
)

// MaxReason is the most bytes in the reason that operators give for what they do.
const MaxReason = 200

// CheckReason reports what keeps a text from being such a reason: one line that every client shows as it is.
func CheckReason(reason string) error {
	switch {
	case strings.TrimSpace(reason) == "":
		return errors.New("the reason is empty")
	case len(reason) > MaxReason:
		return fmt.Errorf("the reason has %d bytes, and the most is %d", len(reason), MaxReason)
	case Printable(reason, MaxReason) != reason:
		return errors.New("the reason must be one line of printable ASCII")
	}
	return nil
}
