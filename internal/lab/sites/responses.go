package sites

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/internal/lab/population"
)

// A Response is what an owner has up at a site, in place of the answers to its
// first native request, which the site derives by itself.
type Response struct {
	Site population.Serial
	// Version grows with each change, since changes may arrive in any order.
	Version int
	// Replaces says that the owner has had another request's responses up before.
	Replaces bool
	// Tokens has one for each of the site's names, by position, or "" for a name
	// with nothing up.
	Tokens []string
}

func marshalResponses(list []Response) []byte {
	b := cryptobyte.NewBuilder(make([]byte, 0, 128*len(list)))
	for _, r := range list {
		b.AddUint64(uint64(r.Site))
		b.AddUint32(uint32(r.Version))
		b.AddASN1Boolean(r.Replaces)
		b.AddUint32(uint32(len(r.Tokens)))
		for _, token := range r.Tokens {
			b.AddUint24(uint32(len(token)))
			b.AddBytes([]byte(token))
		}
	}
	return b.BytesOrPanic()
}

func parseResponses(s cryptobyte.String) (list []Response, _ error) {
	for !s.Empty() {
		var (
			r              Response
			site           uint64
			version, count uint32
			token          cryptobyte.String
		)
		ok := s.ReadUint64(&site) && s.ReadUint32(&version) && s.ReadASN1Boolean(&r.Replaces) && s.ReadUint32(&count)
		for ; ok && count > 0; count-- {
			ok = s.ReadUint24LengthPrefixed(&token)
			r.Tokens = append(r.Tokens, string(token))
		}
		if !ok {
			return nil, errors.New("the list of responses is malformed")
		}
		r.Site, r.Version = population.Serial(site), int(version)
		list = append(list, r)
	}
	return list, nil
}

// responses holds the newest Response of each site. One that has nothing up takes four bytes.
type responses struct {
	log *siteLog
	// stamps has, for each site, zero or else twice one more than its Version, plus one if it Replaces.
	stamps []uint32
	shards [64]struct {
		mu     sync.RWMutex
		tokens map[population.Serial][]string
	}
}

func (all *responses) put(r Response) {
	shard, stamp := &all.shards[r.Site.Index()%len(all.shards)], &all.stamps[all.log.place(r.Site)]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if int(*stamp/2) > r.Version+1 {
		return
	}
	if *stamp = uint32(r.Version+1) * 2; r.Replaces {
		*stamp++
	}
	if shard.tokens == nil {
		shard.tokens = make(map[population.Serial][]string)
	}
	if shard.tokens[r.Site] = r.Tokens; r.Tokens == nil {
		delete(shard.tokens, r.Site)
	}
}

// get returns a site's Response, if its owner has given one.
func (all *responses) get(serial population.Serial) (Response, bool) {
	shard := &all.shards[serial.Index()%len(all.shards)]
	shard.mu.RLock()
	defer shard.mu.RUnlock()
	stamp := all.stamps[all.log.place(serial)]
	return Response{Site: serial, Version: int(stamp/2) - 1, Replaces: stamp%2 == 1, Tokens: shard.tokens[serial]}, stamp != 0
}

// Present changes what owners have up.
func (n *Internet) Present(_ context.Context, list ...Response) error {
	w := n.world.Load()
	for _, r := range list {
		if w == nil || !w.Has(r.Site) {
			return fmt.Errorf("there is no site %d", r.Site)
		}
		w.responses.put(r)
	}
	return nil
}
