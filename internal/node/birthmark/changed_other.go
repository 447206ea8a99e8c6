//go:build !unix

package birthmark

// changed returns "", since these systems keep no such time.
func changed(string) string { return "" }
