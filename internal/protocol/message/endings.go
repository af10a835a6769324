package message

import (
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// Endings answer a [Recall]. Only the chain of a decided slice can show that they are true.
type Endings struct {
	Asked Recall
	Page  ending.Page
}

func (m *Endings) Marshal() []byte {
	var w wire.Writer
	w.Bytes(m.Asked.Marshal())
	m.Page.Before.Write(&w)
	ending.WriteRecords(&w, m.Page.Records)
	return w
}

func parseEndings(body []byte) (*Endings, error) {
	r := wire.NewReader(body)
	asked, err := parseRecall(r.Bytes())
	if err != nil {
		return nil, err
	}
	m := &Endings{*asked, ending.Page{Before: ending.ReadChain(r), Records: ending.ReadRecords(r)}}
	return m, r.Done()
}
