package server

import (
	"bytes"
	"encoding/json"

	"example.com/kestrel/internal/api"
)

// A page of entries is the one large answer in JSON, and protojson takes several times as long over it as the rest of a read.
// So these types spell it for encoding/json. A test holds them to what protojson writes.

type jsonPage struct {
	From      uint64      `json:"from,string"`
	Next      uint64      `json:"next,string"`
	End       uint64      `json:"end,string"`
	Entries   []jsonEntry `json:"entries"`
	Span      []byte      `json:"span"`
	Before    []byte      `json:"before"`
	Leaving   bool        `json:"leaving"`
	Era       uint64      `json:"era,string"`
	LastBlock string      `json:"last_block"`
	Scope     *string     `json:"scope,omitempty"`
	Fresh     *jsonProof  `json:"fresh,omitempty"`
	Owed      []byte      `json:"owed,omitempty"`
	Unlisted  *bool       `json:"unlisted,omitempty"`
	Whole     *bool       `json:"whole,omitempty"`
}

type jsonProof struct {
	Commit    []byte `json:"commit"`
	NoncePath []byte `json:"nonce_path"`
}

type jsonEntry struct {
	Position       uint64 `json:"position,string"`
	Origin         string `json:"origin"`
	Writer         string `json:"writer"`
	Sequence       uint64 `json:"sequence,string"`
	Key            string `json:"key"`
	Payload        []byte `json:"payload"`
	System         string `json:"system"`
	UnchangedSince string `json:"unchanged_since"`
	UnixMs         uint64 `json:"unix_ms,string"`
}

// marshalPage takes a page that has entries, and so no selection.
func marshalPage(p *api.ReadResponse) ([]byte, error) {
	page := jsonPage{
		p.From, p.Next, p.End, make([]jsonEntry, len(p.Entries)), notNull(p.Span), notNull(p.Before), p.Leaving, p.Era, p.LastBlock, p.Scope, nil,
		p.Owed, p.Unlisted, p.Whole,
	}
	if p.Fresh != nil {
		page.Fresh = &jsonProof{notNull(p.Fresh.Commit), notNull(p.Fresh.NoncePath)}
	}
	for i, e := range p.Entries {
		page.Entries[i] = jsonEntry{e.Position, e.Origin, e.Writer, e.Sequence, e.Key, notNull(e.Payload), e.System, e.UnchangedSince, e.UnixMs}
	}
	out := new(bytes.Buffer)
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(&page)
	return out.Bytes(), err
}

func notNull(b []byte) []byte {
	if b == nil {
		return []byte{}
	}
	return b
}
