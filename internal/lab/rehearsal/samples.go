package rehearsal

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/stage"
	"example.com/kestrel/ledger"
)

const (
	samplesPrefix = "samples-"
	// Of the appends in the packs that nodes mark, one in appendsPerSample is kept. So every append is as likely as any other.
	appendsPerSample = 8
)

// Samples is a sample of one hospital's appends. Its times are by the hospital's clock, in µs from the load's start.
type Samples struct {
	Host    string   `json:"host"`
	Appends []Sample `json:"appends"`
	Rounds  []int64  `json:"rounds"` // when the first receipt of each round came
}

// A Sample is one acknowledged append.
type Sample struct {
	Pack   uint64 `json:"pack"` // its [stage.Sample]
	Height uint64 `json:"height"`
	Due    int64  `json:"due"`
	Acked  int64  `json:"acked"`
}

type sampler struct {
	start time.Time

	mu    sync.Mutex
	round ledger.Round
	Samples
}

func (s *sampler) note(due time.Duration, receipt *ledger.Receipt) {
	block := &receipt.Commit.Proposals[0].Header
	id, sampled := stage.Sample(&receipt.Pack.PackHeader)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.round.Less(block.Round) {
		s.round = block.Round
		s.Rounds = append(s.Rounds, time.Since(s.start).Microseconds())
	}
	if sampled && rand.IntN(appendsPerSample) == 0 {
		s.Appends = append(s.Appends, Sample{id, uint64(block.Height), due.Microseconds(), time.Since(s.start).Microseconds()})
	}
}

func (s *sampler) save(m *Machine, name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return m.save(name, &s.Samples)
}
