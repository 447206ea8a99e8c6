package setup

import (
	"path/filepath"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// WasOperator reports whether a folder of issued files shows that a key has been an operator's.
// Its enrolment stays there, and stays valid, whatever rights a later certificate gives.
func WasOperator(dir string, key ledger.Key) bool {
	enrolment, err := enrol.ReadEnrolment(filepath.Join(dir, enrolmentFile))
	return err == nil && enrolment.Key == key && enrolment.Role != ledger.RoleNode
}

// IsIssuedFolder reports whether dir is where a consortium keeps a name's files, so that [WasOperator] can be believed of it.
func IsIssuedFolder(dir, name string) bool {
	dir, err := filepath.Abs(dir)
	return err == nil && filepath.Base(dir) == name && filepath.Base(filepath.Dir(dir)) == issuedDir
}
