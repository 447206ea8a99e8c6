package admin

// A Removal is a hospital that the log has removed, or that one hospital has asked to remove.
type Removal struct {
	Hospital string `json:"hospital"`
	AskedBy  string `json:"asked_by,omitempty"` // empty once the hospital is removed
}
