package api

import (
	"crypto/ed25519"
	"encoding/binary"

	"example.com/kestrel/ledger"
)

// SignPositions makes a page of positions one that another node may pass on.
func SignPositions(log ledger.Hash, private ed25519.PrivateKey, req *LookupRequest, page *LookupResponse) {
	signer, signature := ledger.KeyOf(private), statementOf(req, page).Sign(log, private)
	page.Signer, page.Signature = signer[:], signature[:]
}

// OpenPositions returns who signed a page of positions in answer to a request, and a page that has only what the signature covers.
func OpenPositions(log ledger.Hash, req *LookupRequest, page *LookupResponse) (signer ledger.Key, _ *LookupResponse, _ error) {
	var signature ledger.Signature
	if err := ledger.Unmarshal(page.GetSigner(), &signer); err != nil {
		return signer, nil, err
	} else if err := ledger.Unmarshal(page.GetSignature(), &signature); err != nil {
		return signer, nil, err
	} else if err := statementOf(req, page).Verify(log, signer, signature); err != nil {
		return signer, nil, err
	}
	return signer, &LookupResponse{CompleteFrom: page.CompleteFrom, Next: page.Next, Chart: page.Chart, Positions: page.Positions}, nil
}

func statementOf(req *LookupRequest, page *LookupResponse) *ledger.KeyPositions {
	return &ledger.KeyPositions{
		Key: req.Key, From: ledger.Position(req.From), AsOf: req.AsOf, ChartAt: ledger.Position(req.ChartAt), Chart: chartBytes(page.Chart),
		CompleteFrom: ledger.Position(page.CompleteFrom), Next: ledger.Position(page.Next), Positions: page.Positions,
	}
}

// chartBytes is the one encoding of a chart, which Protocol Buffers do not promise. A key that was never linked has none.
func chartBytes(c *Chart) (b []byte) {
	if c == nil {
		return nil
	}
	number := func(n uint64) { b = binary.BigEndian.AppendUint64(b, n) }
	key := func(k []byte) {
		number(uint64(len(k)))
		b = append(b, k...)
	}
	number(c.Changed)
	number(uint64(len(c.Keys)))
	for _, k := range c.Keys {
		key(k)
	}
	for _, link := range c.Links {
		key(link.GetOld())
		key(link.GetSurvivor())
		number(link.GetPosition())
		b, _ = binary.Append(b, binary.BigEndian, link.GetUndone()) // it takes any bool
	}
	return b
}
