package owner

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// A printer writes whole lines, so that a terminal and a cron job's mail read
// alike. It is safe for concurrent use.
type printer struct {
	out io.Writer

	mu       sync.Mutex
	lastLine time.Time
	said     map[string]bool
}

func newPrinter(out io.Writer) *printer { return &printer{out: out, said: make(map[string]bool)} }

// Write passes on a hook's output. The job goes on without a reader.
func (p *printer) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastLine = time.Now()
	_, _ = p.out.Write(text)
	return len(text), nil
}

func (p *printer) printf(format string, args ...any) { _, _ = fmt.Fprintf(p, format+"\n", args...) }

// once prints a line unless it has been printed before.
func (p *printer) once(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	p.mu.Lock()
	said := p.said[text]
	p.said[text] = true
	p.mu.Unlock()
	if !said {
		p.printf("%s", text)
	}
}

// silence returns the time since the last line.
func (p *printer) silence() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.lastLine)
}
