package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// profile saves profiles and metrics of this machine's processes, at a quarter of the load and at three.
func (r *Rig) profile(ctx context.Context) {
	if r.options.Profiles == "" {
		return
	}
	length := r.Scenario.Load.Length(r.Policy.Period)
	span := min(max(length/6, time.Second), 20*time.Second)
	for _, percent := range []int{25, 75} {
		if !pace.Until(ctx, r.population.Start().Add(length*time.Duration(percent)/100)) {
			return
		}
		var saving sync.WaitGroup
		for name, write := range r.profilers(ctx, span) {
			saving.Go(func() {
				if err := save(filepath.Join(r.options.Profiles, fmt.Sprint("at-", percent), name), write); err != nil {
					log.Printf("no profile %s: %v", name, err)
				}
			})
		}
		saving.Wait()
	}
}

// profilers returns what writes each file.
func (r *Rig) profilers(ctx context.Context, span time.Duration) map[string]func(io.Writer) error {
	self := fmt.Sprint("lab-", os.Getpid())
	all := map[string]func(io.Writer) error{
		self + ".heap": pprof.WriteHeapProfile,
		self + ".cpu": func(w io.Writer) error {
			defer pprof.StopCPUProfile()
			defer pace.For(ctx, span)
			return pprof.StartCPUProfile(w)
		},
	}
	for _, n := range r.Local() {
		for suffix, path := range map[string]string{
			".cpu":        fmt.Sprint("/debug/pprof/profile?seconds=", int(span.Seconds())),
			".mutex":      "/debug/pprof/mutex",
			".block":      fmt.Sprint("/debug/pprof/block?seconds=", int(span.Seconds())),
			".heap":       "/debug/pprof/heap",
			".goroutines": "/debug/pprof/goroutine?debug=1",
			".metrics":    "/metrics",
		} {
			if n.Admin != "" {
				all[n.Name+suffix] = func(w io.Writer) error { return download(ctx, w, n.Admin+path) }
			}
		}
	}
	return all
}

func save(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func download(ctx context.Context, w io.Writer, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.Copy(w, resp.Body)
	return err
}
