package logclient

import (
	"errors"
	"net/http"
	"strconv"
	"time"
)

// maxRetryAfter bounds the wait, so that a misconfigured limiter is tried again.
const maxRetryAfter = 10 * time.Minute

// A retryError is a refusal that said when to come back.
type retryError struct {
	error
	after time.Duration
}

func (e retryError) Unwrap() error { return e.error }

// RetryAfter returns how long the source that gave err wants to be left alone, or zero.
func RetryAfter(err error) time.Duration {
	e, _ := errors.AsType[retryError](err)
	return e.after
}

// withRetryAfter adds to err the response's Retry-After, which is in seconds or a date.
func withRetryAfter(err error, resp *http.Response) error {
	var after time.Duration
	value := resp.Header.Get("Retry-After")
	if seconds, bad := strconv.ParseUint(value, 10, 31); bad == nil || errors.Is(bad, strconv.ErrRange) {
		after = time.Duration(seconds) * time.Second
	} else if date, bad := http.ParseTime(value); bad == nil {
		after = time.Until(date)
	}
	// An operator or a mirror that is well says 503 and one second of a single file, which it is about to have.
	if after <= 0 || resp.StatusCode == http.StatusServiceUnavailable && after <= time.Second {
		return err
	}
	return retryError{err, min(after, maxRetryAfter)}
}
