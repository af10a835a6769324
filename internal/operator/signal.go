package operator

import (
	"sync"
	"time"
)

// A signal wakes everyone who waits on it. The zero value is ready to use.
type signal struct {
	mu   sync.Mutex
	next chan struct{}

	due  bool // notifyWithin has set a timer
	last time.Time
}

// wait returns a channel that is closed at the next notify.
func (s *signal) wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// changePause is the least time between two wakings of all who wait for a certificate. A slice brings a dozen changes.
const changePause = 50 * time.Millisecond

// notifyWithin notifies at once, or else when pause has passed since it last did.
func (s *signal) notifyWithin(pause time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.due {
		return
	}
	s.due = true
	time.AfterFunc(pause-time.Since(s.last), func() {
		s.mu.Lock()
		s.due, s.last = false, time.Now()
		s.mu.Unlock()
		s.notify()
	})
}
