package hub

import (
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// strayFor outlasts a worker's pause between two tries of a link.
const strayFor = 10 * time.Second

func (h *Hub) noteStray(w http.ResponseWriter, r *http.Request) {
	if m, listed := h.roster.Load().Identify(r.TLS); listed {
		h.strays.Store(m.Name, time.Now())
		h.strayed.Do(func() { h.log.Warn("refused a worker", "worker", m.Name, "error", link.ErrOtherRelease) })
	}
	http.Error(w, link.ErrOtherRelease.Error(), http.StatusNotFound)
}

// Roll returns the state of each listed worker, by name, for anyone to read. Credentials
// or processes that share a name count as one worker, which fails if any of them does.
func (h *Hub) Roll() (roll []api.Worker) {
	listed, links := h.Workers()
	for _, m := range slices.CompactFunc(listed, func(a, b credential.Member) bool { return a.Name == b.Name }) {
		w := api.Worker{Name: m.Name, State: api.WorkerMissing}
		for _, l := range links {
			if l.Name != m.Name {
				continue
			}
			w.Roles = append(w.Roles, string(l.Role))
			if why := l.trouble(); why != "" {
				w.State, w.Why = api.WorkerFailing, why
			} else if w.State == api.WorkerMissing {
				w.State = api.WorkerOK
			}
		}
		if at, strayed := h.strays.Load(m.Name); strayed && time.Since(at.(time.Time)) < strayFor {
			w.State, w.Why = api.WorkerFailing, "it runs a release that cannot work with its core's"
		}
		slices.Sort(w.Roles)
		w.Roles = slices.Compact(w.Roles)
		roll = append(roll, w)
	}
	return roll
}

// Has reports whether any worker is connected in a role, sound or not.
func (h *Hub) Has(role credential.Role) bool {
	_, links := h.Workers()
	return slices.ContainsFunc(links, func(l *Link) bool { return l.Role == role })
}

func (l *Link) trouble() string {
	if l.Trouble == nil {
		return ""
	}
	return l.Trouble()
}
