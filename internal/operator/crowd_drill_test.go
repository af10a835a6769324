//go:build drill

package operator_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// order returns a request whose challenges the lab's DNS answers, and rightly if good is set.
func order(t *testing.T, lab *rig.Rig, account crypto.Signer, good bool, names ...string) *request.Request {
	t.Helper()
	r, err := client.New(lab.Policy, client.Options{}).NewRequest(account.Public(), issuertest.SPKI(issuertest.NewKey()), request.DNS01, names...)
	must(t, err)
	challenges, err := client.Challenges(lab.Policy, r)
	must(t, err)
	for i, name := range r.Names {
		value := "wrong"
		if good {
			value = request.TXTValue(challenges[i].KeyAuthorization)
		}
		must(t, lab.Sites.AddRecord(fmt.Sprintf("_acme-challenge.%s TXT %q", name, value)))
	}
	must(t, request.Sign(lab.Policy, account, r))
	return r
}

// submit has a good request acknowledged.
func submit(t *testing.T, lab *rig.Rig, names ...string) request.ID {
	t.Helper()
	r := order(t, lab, issuertest.NewKey(), true, names...)
	must(t, client.New(lab.Policy, client.Options{}).Submit(t.Context(), 1, r)[0].Err)
	return r.ID(lab.Policy)
}

// refusal returns why a request is rejected.
func refusal(t *testing.T, lab *rig.Rig, r *request.Request) string {
	t.Helper()
	err := client.New(lab.Policy, client.Options{}).Submit(t.Context(), 1, r)[0].Err
	if !errors.As(err, new(*client.RejectedError)) {
		t.Fatalf("the request for %s is not rejected: %v", r.Names[0], err)
	}
	return err.Error()
}

// send calls a door until it has settled a request, or refused it.
func send(ctx context.Context, door *client.Operator, r *request.Request) (*api.Status, error) {
	for {
		statuses, errs, err := door.Submit(ctx, r)
		if err != nil {
			return nil, err
		}
		if later, ok := errors.AsType[*api.RetryError](errs[0]); errs[0] == nil && statuses[0].Settled() || errs[0] != nil && (!ok || !later.InLine) {
			return statuses[0], errs[0]
		}
	}
}

// peakMiB returns the most memory that a process has had.
func peakMiB(t *testing.T, n *cluster.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	must(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kiB int
	_, err = fmt.Sscan(rest, &kiB)
	must(t, err)
	return kiB >> 10
}

func dial(t *testing.T, url, text string) net.Conn {
	c, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	must(t, err)
	t.Cleanup(func() { c.Close() })
	_, _ = io.WriteString(c, text) // it may be evicted at once
	return c
}

// fetch makes a call on a new connection, as a newcomer would.
func fetch(t *testing.T, url string) {
	t.Helper()
	newcomer := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	resp, err := newcomer.Get(url)
	must(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Errorf("%s: %s", url, resp.Status)
	}
}

// awaitView returns once a mirror has copied its first window.
func awaitView(t *testing.T, url string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		resp, err := http.Get(url + api.PathView)
		must(t, err)
		if resp.Body.Close(); resp.StatusCode == http.StatusOK {
			return
		}
	}
	t.Fatal("the mirror has no view")
}

func TestCrowdsAtTheListeners(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '4s', lifetime = 15, cores = 2, mirrors = 1 }"})
	var names []string
	for i := range request.MaxNames {
		names = append(names, fmt.Sprintf("%s%03d.test", strings.Repeat(strings.Repeat("a", 55)+".", 4), i))
	}
	id := submit(t, lab, names...)
	awaitCompact(t, lab, 1, id)
	awaitView(t, lab.Mirrors[0].URL)

	var silent []net.Conn
	for _, url := range []string{lab.Operator(3).URL, lab.Operator(3).Admin} {
		for _, call := range []string{"GET /v1/view", "GET /v1/health", "POST /nowhere", "POST /", "POST /v1/requests", "POST /acme/new-order"} {
			silent = append(silent, dial(t, url, call+" HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n"))
		}
	}
	announced := time.Now()

	crowd := func(name string, n *cluster.Node, limitMiB int, text string) {
		t.Run(name, func(t *testing.T) {
			for i := range 15_000 {
				if dial(t, n.URL, text); i%1000 == 999 {
					fetch(t, n.URL+api.PathView)
				}
			}
			t.Logf("the peak is %d MiB", peakMiB(t, n))
			if peakMiB(t, n) > limitMiB {
				t.Errorf("that is over %d MiB", limitMiB)
			}
		})
	}
	crowd("idle connections at a mirror", lab.Mirrors[0], 256, "GET /v1/tip HTTP/1.1\r\nHost: a\r\n\r\n")
	crowd("long headers at a mirror", lab.Mirrors[0], 256, "GET /v1/tip HTTP/1.1\r\n"+strings.Repeat("Field: value\r\n", 1000))
	crowd("many tiny fields at a mirror", lab.Mirrors[0], 256, "GET /v1/tip HTTP/1.1\r\n"+strings.Repeat("A: b\r\n", 2500))
	crowd("slow ACME bodies", lab.Operator(2), 640,
		"POST /acme/new-order HTTP/1.1\r\nHost: a\r\nContent-Type: application/jose+json\r\nContent-Length: 60000\r\n\r\n"+strings.Repeat(" ", 50_000))

	t.Run("bulk status calls", func(t *testing.T) {
		query := fmt.Sprintf(`{"ids":[%s%q]}`, strings.Repeat(fmt.Sprintf("%q,", id), api.MaxBulk-1), id)
		var calls sync.WaitGroup
		for range 40 {
			calls.Go(func() {
				resp, err := http.Post(lab.Operator(1).URL+api.PathStatus, "application/json", strings.NewReader(query))
				if err != nil {
					t.Error(err)
					return
				}
				defer resp.Body.Close()
				if size, err := io.Copy(io.Discard, resp.Body); err != nil || size < 50e6 {
					t.Errorf("an answer of %d bytes: %v", size, err)
				}
			})
		}
		submit(t, lab, "meanwhile.test")
		calls.Wait()
		t.Logf("the peak is %d MiB", peakMiB(t, lab.Operator(1)))
		if peakMiB(t, lab.Operator(1)) > 1024 {
			t.Error("that is over 1 GiB")
		}
	})

	ctx, cancel := context.WithDeadline(t.Context(), announced.Add(time.Minute))
	defer cancel()
	for i, c := range silent {
		context.AfterFunc(ctx, func() { c.Close() })
		if _, err := io.Copy(io.Discard, c); err != nil {
			t.Errorf("body %d was announced and never sent, and its connection stays", i)
		}
	}
}
