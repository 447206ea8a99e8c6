package packer

const (
	PackInterval = packStep
	MaxHeldBytes = maxHeldBytes
)

func (m *Packer) Waits() Waits { return m.meter.Waits() }
