package admin

import (
	"bytes"
	"compress/gzip"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// useUpFiles lowers the process's limit, and opens all that listeners and checks may.
func useUpFiles(t *testing.T, limit files.Limit) {
	var old syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &old))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(limit), Max: old.Max}))
	t.Cleanup(func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &old)) })
	for fd := 0; limit.MayVisit(fd); {
		f, err := os.Open(os.DevNull)
		must(t, err)
		t.Cleanup(func() { _ = f.Close() })
		fd = int(f.Fd())
	}
}

func TestMetricsAreServedWhileFilesAreShort(t *testing.T) {
	const limit files.Limit = 600
	useUpFiles(t, limit)
	registry := prometheus.NewRegistry()
	ln, err := Server("127.0.0.1:0", serve.NewMonitor(slog.New(slog.DiscardHandler), registry)).Listen()
	must(t, err)
	go func() { _ = ln.Serve(t.Context(), Handler(registry, nil)) }()
	for range 5 * limit.ForAdmin() {
		silent, err := net.Dial("tcp", ln.Addr().String())
		must(t, err)
		defer silent.Close()
	}

	answer, err := (&http.Client{Timeout: 8 * time.Second}).Get("http://" + ln.Addr().String() + "/metrics")
	must(t, err)
	defer answer.Body.Close()
	page, err := io.ReadAll(answer.Body)
	must(t, err)
	gauge := regexp.MustCompile(`_connections\{listener="admin"\} (\d+)`).FindSubmatch(page)
	if gauge == nil {
		t.Fatalf("%s, and no count of connections in\n%s", answer.Status, page)
	}
	if open, _ := strconv.Atoi(string(gauge[1])); open > limit.ForAdmin() {
		t.Errorf("it has %d connections, and its share is %d", open, limit.ForAdmin())
	}
}

func TestProfilesShowALockThatIsAlwaysContended(t *testing.T) {
	registry := prometheus.NewRegistry()
	ln, err := Server("127.0.0.1:0", serve.NewMonitor(slog.New(slog.DiscardHandler), registry)).Listen()
	must(t, err)
	handler := Handler(registry, nil)
	go func() { _ = ln.Serve(t.Context(), handler) }()
	var lock sync.Mutex
	for range 8 {
		go func() {
			for t.Context().Err() == nil {
				lock.Lock()
				runtime.Gosched()
				lock.Unlock()
			}
		}()
	}
	for _, kind := range []string{"mutex", "block"} {
		answer, err := http.Get("http://" + ln.Addr().String() + "/debug/pprof/" + kind + "?seconds=1")
		must(t, err)
		defer answer.Body.Close()
		unzipped, err := gzip.NewReader(answer.Body)
		must(t, err)
		profile, err := io.ReadAll(unzipped)
		must(t, err)
		if !bytes.Contains(profile, []byte(t.Name())) {
			t.Errorf("the %s profile lacks the lock that eight goroutines share", kind)
		}
	}
}
