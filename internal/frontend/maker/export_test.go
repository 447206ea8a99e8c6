package maker

const (
	PackInterval     = packInterval
	MinTimeout       = minTimeout
	FirstWindowBytes = firstWindowBytes
	MaxHeldBytes     = maxHeldBytes
)
