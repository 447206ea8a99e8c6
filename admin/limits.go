package admin

// A Limit is one that the whole log shares. While it is not set, each node goes by its own node.toml.
type Limit struct {
	Name string `json:"name"`
	// Value is a count, or a time in seconds. It is nil in an ask to unset the limit.
	Value *uint64 `json:"value"`
	// AskedBy is empty if the value is in force. Otherwise it is the hospital whose ask awaits another's.
	AskedBy string `json:"asked_by,omitempty"`
}
