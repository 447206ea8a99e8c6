package packer

import "crypto/sha256"

// parkedPerGeneration is more than the writers that the log remembers of one hospital. They take about 25 MB.
const parkedPerGeneration = 1 << 18

// A parkedName is one writer on one stream.
type parkedName struct {
	stream uint64
	writer [16]byte // a hash
}

// parkedLinks has the last link of each chain that a stream has forgotten. All of a packer's streams share it,
// so that its bound does not grow with their number. It is guarded by the packer's lock.
type parkedLinks struct {
	recent, older map[parkedName]mark
	streams       uint64 // that have been given a number
}

func (p *parkedLinks) park(s *Stream, writer string, sent mark) {
	if s.parksAs == 0 {
		p.streams++
		s.parksAs = p.streams
	}
	if p.recent == nil || len(p.recent) >= parkedPerGeneration {
		p.recent, p.older = map[parkedName]mark{}, p.recent
	}
	p.recent[s.parkedName(writer)] = sent
}

// take returns a zero mark if it has none.
func (p *parkedLinks) take(s *Stream, writer string) mark {
	if s.parksAs == 0 {
		return mark{}
	}
	name := s.parkedName(writer)
	sent, found := p.recent[name]
	if !found {
		sent = p.older[name]
	}
	delete(p.recent, name)
	delete(p.older, name)
	return sent
}

func (s *Stream) parkedName(writer string) parkedName {
	sum := sha256.Sum256([]byte(writer))
	return parkedName{s.parksAs, [16]byte(sum[:])}
}
