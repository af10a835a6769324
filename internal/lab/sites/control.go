package sites

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/lab/population"
)

// The control API takes and gives JSON, by POST. Only responses, which every machine gets for each order, come in a form of their own.
const (
	pathShown    = "/v1/shown"
	pathPresent  = "/v1/present"
	pathVisits   = "/v1/limited-visits"
	pathLag      = "/v1/lag"
	pathResolver = "/v1/resolver"
	pathPoint    = "/v1/point"
	pathAdd      = "/v1/add-record"
	pathRemove   = "/v1/remove-record"

	maxControlSize = 16 << 20
	controlTimeout = time.Minute
)

// controlClient keeps enough connections for the calls that overlap on a long path.
var controlClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32, IdleConnTimeout: time.Minute}}

type resolverState struct {
	Operator int  `json:"operator"`
	Broken   bool `json:"broken"`
}

// controlHandler lets users set names only if it is private to this machine.
func (n *Internet) controlHandler(private bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+pathShown, query(func(serials []population.Serial) (any, error) { return n.showing(serials) }))
	mux.Handle("POST "+pathVisits, query(func(struct{}) (any, error) { return n.LimitedVisits(n.alive) }))
	mux.Handle("POST "+pathLag, query(func(struct{}) (any, error) { return n.Lag(n.alive) }))
	mux.Handle("POST "+pathPresent, http.HandlerFunc(n.servePresent))
	mux.Handle("POST "+pathResolver, command(func(s resolverState) error { return n.BreakResolver(s.Operator, s.Broken) }))
	if private {
		mux.Handle("POST "+pathPoint, command(n.Point))
		mux.Handle("POST "+pathAdd, command(n.AddRecord))
		mux.Handle("POST "+pathRemove, command(n.RemoveRecord))
	}
	return http.NewCrossOriginProtection().Handler(mux)
}

func (n *Internet) servePresent(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxControlSize))
	list, malformed := parseResponses(body)
	if err = cmp.Or(err, malformed); err == nil {
		err = n.Present(n.alive, list...)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func command[In any](do func(In) error) http.HandlerFunc {
	return query(func(in In) (any, error) { return nil, do(in) })
}

func query[In any](answer func(In) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		var out any
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxControlSize)).Decode(&in)
		if err == nil {
			out, err = answer(in)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(out) // the caller may have gone
	}
}

// A Remote controls sites in other processes, given the URL of each. Its
// methods are those of Internet.
type Remote []string

// A showing is one machine's log of some sites.
type showing struct {
	Marks   []Marks   `json:"marks"`
	Partial []partial `json:"partial"`
}

// A partial is a site that has shown an operator only some of its names on one
// machine. The operator's other workers may have been shown the rest.
type partial struct {
	Site     int     `json:"s"` // its place among those asked about
	Operator int     `json:"o"`
	Names    int     `json:"n"`
	Shown    nameSet `json:"m"`
}

func (n *Internet) showing(serials []population.Serial) (s showing, err error) {
	if s.Marks, err = n.Shown(n.alive, serials); err != nil {
		return s, err
	}
	w := n.world.Load()
	for i, serial := range serials {
		for operator, names := range w.log.unfinished(serial) {
			s.Partial = append(s.Partial, partial{i, operator, w.Site(serial).Names, names})
		}
	}
	return s, nil
}

// Shown merges what the machines have logged.
func (r Remote) Shown(ctx context.Context, serials []population.Serial) ([]Marks, error) {
	each := make([]showing, len(r))
	if err := r.all(func(i int, url string) error { return post(ctx, url+pathShown, serials, &each[i]) }); err != nil {
		return nil, err
	}
	merged := make([]Marks, len(serials))
	names := make(map[visitor]nameSet)
	for i, machine := range each {
		list := machine.Marks
		if len(list) != len(serials) {
			return nil, fmt.Errorf("asked %s about %d sites and got %d answers", r[i], len(serials), len(list))
		}
		for site, marks := range list {
			for operator := range min(len(marks), len(merged[site])) {
				marks[operator] |= merged[site][operator]
			}
			merged[site] = marks
		}
		for _, p := range machine.Partial {
			v := visitor{serials[p.Site], p.Operator}
			if names[v] = names[v].union(p.Shown); names[v].count() == p.Names {
				merged[p.Site][p.Operator-1] |= Passed
			}
		}
	}
	return merged, nil
}

// Present changes what owners have up, on every machine that can be reached.
func (r Remote) Present(ctx context.Context, list ...Response) error {
	body := marshalResponses(list)
	return r.all(func(_ int, url string) error { return send(ctx, url+pathPresent, body, nil) })
}

// LimitedVisits adds up the machines' counts.
func (r Remote) LimitedVisits(ctx context.Context) (map[int]int, error) {
	each, visits := make([]map[int]int, len(r)), make(map[int]int)
	err := r.all(func(i int, url string) error { return post(ctx, url+pathVisits, struct{}{}, &each[i]) })
	for _, counts := range each {
		for operator, count := range counts {
			visits[operator] += count
		}
	}
	return visits, err
}

// Lag returns the worst of the machines'.
func (r Remote) Lag(ctx context.Context) (time.Duration, error) {
	each := make([]time.Duration, len(r))
	err := r.all(func(i int, url string) error { return post(ctx, url+pathLag, struct{}{}, &each[i]) })
	return slices.Max(each), err
}

// all calls every machine at once.
func (r Remote) all(call func(i int, url string) error) error {
	var calls errgroup.Group
	for i, url := range r {
		calls.Go(func() error { return call(i, url) })
	}
	return calls.Wait()
}

// BreakResolver makes an operator's resolver fail, or mends it.
func (r Remote) BreakResolver(operator int, broken bool) error {
	return r.tell(pathResolver, resolverState{operator, broken})
}

// Point sends the operators' checks of a name to a user's server.
func (r Remote) Point(h Host) error { return r.tell(pathPoint, h) }

// AddRecord adds a DNS record, given as a line of a zone file.
func (r Remote) AddRecord(line string) error { return r.tell(pathAdd, line) }

// RemoveRecord removes a DNS record, if it is there.
func (r Remote) RemoveRecord(line string) error { return r.tell(pathRemove, line) }

func (r Remote) tell(path string, in any) error {
	return r.all(func(_ int, url string) error { return post(context.Background(), url+path, in, new(any)) })
}

func post(ctx context.Context, url string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	return send(ctx, url, body, out)
}

func send(ctx context.Context, url string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := controlClient.Do(req)
	if err != nil {
		return fmt.Errorf("reaching the lab's sites: %w", err)
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(resp.Body, maxControlSize)); err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the lab's sites refused: %.400s", strings.TrimSpace(string(body)))
	}
	if out == nil {
		return nil
	}
	return json.Unmarshal(body, out)
}
