package maker

const (
	PackInterval     = minPackInterval
	MinTimeout       = minTimeout
	FirstWindowBytes = firstWindowBytes
	MaxHeldBytes     = maxHeldBytes
)
