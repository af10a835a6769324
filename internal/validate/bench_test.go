package validate_test

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// sitesVariable makes the test binary serve a scenario's sites, so that their CPU
// is not counted as the validator's. It holds a name and the policy's start.
const sitesVariable = "LANTERN_TEST_SITES"

func TestMain(m *testing.M) {
	if name, start, ok := strings.Cut(os.Getenv(sitesVariable), " "); ok {
		serveSites(populate(name, must(time.Parse(time.RFC3339, start))))
		return
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func populate(name string, start time.Time) *population.Population {
	name, times, scaled := strings.Cut(name, "*")
	s := must(scenario.Read("../../scenarios/" + name + ".toml"))
	if scaled {
		must(0, s.Scale(must(strconv.ParseFloat(times, 64))))
	}
	s.Load.ACME, s.Load.ACMEProviders.Count = 0, 0 // Their sites would wait to be given each response.
	p, _ := policytest.New(policy.Policy{Period: s.Consortium.Period.Duration, Start: start.Truncate(time.Second)}, 7)
	return must(population.New(s, p))
}

// serveSites prints operator 1's settings, and serves until its input ends.
func serveSites(pop *population.Population) {
	internet := must(sites.Listen(sites.Options{Operators: 7}))
	internet.Populate(pop)
	must(os.Stdout.Write(must(json.Marshal(internet.Validation(1)))))
	must(io.Copy(io.Discard, os.Stdin))
}

func startValidator(b *testing.B, name string, p *policy.Policy, workers int) *validate.Validator {
	child := exec.CommandContext(b.Context(), os.Args[0])
	child.Env = append(os.Environ(), sitesVariable+"="+name+" "+p.Start.Format(time.RFC3339), "GOMAXPROCS=6")
	must(child.StdinPipe())
	settings := json.NewDecoder(must(child.StdoutPipe()))
	var config validate.Config
	must(0, child.Start())
	must(0, settings.Decode(&config))
	v := must(validate.New(p, config, nil, b.TempDir(), slog.Default()))
	var running sync.WaitGroup
	running.Go(func() { must(0, v.Run(b.Context())) })
	for range workers {
		prober := must(validate.NewProber(p, v.Settings(p), config, slog.Default()))
		running.Go(func() { prober.Run(b.Context()) })
		v.Hire(prober)
	}
	b.Cleanup(func() {
		running.Wait()
		_ = child.Wait()
		used := child.ProcessState.UserTime() + child.ProcessState.SystemTime()
		b.ReportMetric(float64(used.Microseconds())/float64(b.N), "sites-µs/op")
	})
	return v
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkScenario offers one operator a scenario's requests at its average rate,
// until every good one has passed. Run it with, say, -benchtime 280000x -cpu 8.
func BenchmarkScenario(b *testing.B) {
	for name, workers := range map[string]int{"clean-http": 0, "hard-day-native": 0, "reissue": 0, "reissue*4.13": 3} {
		b.Run(name, func(b *testing.B) {
			pop := populate(name, time.Now().Add(-time.Hour))
			gap := cmp.Or(pop.Scenario().Load.Around.Duration, pop.Policy().Period) / time.Duration(pop.Count(0))
			jobs, good := makeJobs(pop, b.N)
			v := startValidator(b, name, pop.Policy(), workers)
			var (
				mu      sync.Mutex
				delays  []time.Duration
				waiting sync.WaitGroup
				peak    int
			)
			b.ResetTimer()
			began, cpu := time.Now(), cpuTime()
			for i, job := range jobs {
				if i%int(10*time.Millisecond/gap) == 0 { // parcels bring them in groups
					time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
					peak = max(peak, v.Stats().Connections)
				}
				if good[i] {
					waiting.Add(1)
					submitted := time.Now()
					job.Done = func(verdict request.Verdict) {
						if !verdict.Yes() && !verdict.Final {
							return
						} else if verdict.Final {
							b.Errorf("%v: %+v", job.Request.Names, verdict)
						}
						mu.Lock()
						defer mu.Unlock()
						delays = append(delays, time.Since(submitted))
						waiting.Done()
					}
				}
				if strings.HasPrefix(name, "reissue") {
					submitAsOrder(v, pop.Policy(), job, i)
				} else {
					v.Submit(job)
				}
			}
			waiting.Wait()
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(v.Stats().Attempts)/float64(b.N), "attempts/op")
			b.ReportMetric(float64(v.Stats().ObservationBytes)/float64(v.Stats().Attempts), "disk-B/attempt")
			b.ReportMetric(float64(peak), "peak-connections")
			if slices.Sort(delays); len(delays) > 0 {
				b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "p99-ms")
				b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), "max-ms")
			}
		})
	}
}

// submitAsOrder has all of a job's names tried at once, as ACME challenges.
func submitAsOrder(v *validate.Validator, p *policy.Policy, job validate.Job, serial int) {
	r, left := job.Request, new(atomic.Int64)
	left.Store(int64(len(r.Names)))
	c := validate.Challenge{
		Order: r.OrderID(p), Batch: r.Batch, Method: r.Method, Thumbprint: must(request.Thumbprint(r.Account)),
		Door: 1 + serial%len(p.Operators), Deadline: time.Now().Add(order.ChallengeTime(v.Timeout())),
		Done: func(verdict request.Verdict) {
			if verdict.Final = !verdict.Yes(); verdict.Final && left.Swap(0) > 0 || left.Add(-1) == 0 {
				job.Done(verdict)
			}
		},
	}
	for _, c.Name = range r.Names {
		v.SubmitChallenge(c)
	}
}

// makeJobs also says which of them every operator should pass.
func makeJobs(pop *population.Population, n int) (jobs []validate.Job, good []bool) {
	keys := pop.SubjectKeys()
	for batch := 0; batch < pop.Batches(); batch++ {
		for i := 0; i < pop.Count(batch) && len(jobs) < n; i++ {
			site := pop.Site(population.NewSerial(batch, i))
			r := pop.Request(&site)
			r.Key = keys.SPKI(&site)
			jobs = append(jobs, validate.Job{ID: r.ID(pop.Policy()), Request: r, Need: urgent, Done: func(request.Verdict) {}})
			good = append(good, site.Class.Expect == scenario.Issued && site.Class.ToRandom == 0)
		}
	}
	return jobs, good
}

// BenchmarkBurst offers all requests at once, and reports how late that makes a
// goroutine that works and sleeps by turns, as the operator's loop does.
func BenchmarkBurst(b *testing.B) {
	pop := populate("clean-http", time.Now().Add(-time.Hour))
	jobs, _ := makeJobs(pop, b.N)
	v := startValidator(b, "clean-http", pop.Policy(), 0)
	b.ResetTimer()
	for _, job := range jobs {
		v.Submit(job)
	}
	late := []time.Duration{0}
	for v.Stats().Pending > 0 {
		for began := time.Now(); time.Since(began) < 2*time.Millisecond; {
		}
		began := time.Now()
		<-time.After(time.Millisecond)
		runtime.Gosched() // to the back of the queue, like a goroutine that the network wakes
		late = append(late, time.Since(began)-time.Millisecond)
	}
	b.ReportMetric(float64(v.Stats().Retries), "retries")
	slices.Sort(late)
	b.ReportMetric(late[len(late)/2].Seconds()*1000, "late-p50-ms")
	b.ReportMetric(late[len(late)-1].Seconds()*1000, "late-max-ms")
}

func urgent() validate.Need { return validate.Urgent }

// BenchmarkQueue reports what a waiting job costs beyond its request.
func BenchmarkQueue(b *testing.B) {
	pop := populate("clean-http", time.Now())
	jobs, _ := makeJobs(pop, 10_000)
	v := must(validate.New(pop.Policy(), validate.Config{Resolver: "127.0.0.1:9"}, nil, b.TempDir(), slog.Default()))
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := 0; b.Loop(); i++ {
		v.Submit(jobs[i%len(jobs)])
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(b.N), "kept-B/op")
	runtime.KeepAlive(jobs)
	ended, cancel := context.WithCancel(b.Context())
	cancel()
	must(0, v.Run(ended))
}
