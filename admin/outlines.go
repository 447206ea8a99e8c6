package admin

// Outlines says whether scoped keys are given outlines, and who would miss them.
type Outlines struct {
	Off     bool   `json:"off"`
	AskedBy string `json:"asked_by,omitempty"` // the hospital whose ask to turn them off awaits another's

	Systems []PlainLookup `json:"systems"` // those that cannot read without outlines, and have asked for some in the last week
	Nodes   []string      `json:"nodes"`   // the scoped nodes that are not yet light
	Silent  []string      `json:"silent"`  // members that did not answer, and may know of more such systems
}
