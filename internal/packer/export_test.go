package packer

const (
	PackInterval = packStep
	MaxHeldBytes = maxHeldBytes

	MaxRoomyIdleChains = maxRoomyIdleChains
)

func (s *Stream) Chains() int {
	s.packer.mu.Lock()
	defer s.packer.mu.Unlock()
	return len(s.chains)
}

func (m *Packer) Waits() Waits { return m.meter.Waits() }
