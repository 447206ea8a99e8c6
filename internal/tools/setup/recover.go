package setup

import (
	"fmt"
	"path/filepath"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/recovery"
	"example.com/kestrel/ledger"
)

// Recover signs a recovery that keeps the branch in a data folder and seats the
// named nodes. It returns the plan and its file, which stays in the consortium's
// folder so that no era is ever signed for twice.
func (c *Consortium) Recover(keep string, names []string, verdict ledger.Verdict) (*recovery.Plan, string, error) {
	genesis, err := c.Genesis()
	if err != nil {
		return nil, "", err
	} else if genesis == nil {
		return nil, "", inputf("this consortium has no log yet")
	}
	choice := recovery.Choice{Keep: keep, Verdict: verdict}
	for _, name := range names {
		f, err := c.founder(name)
		if err != nil {
			return nil, "", err
		}
		choice.Nodes = append(choice.Nodes, state.NodeInfo{Enrolment: f.Enrolment, PeerAddress: f.PeerAddress, ClientAddress: f.ClientAddress})
	}
	const fileName = "recovery-%d"
	earlier, _ := filepath.Glob(filepath.Join(c.dir, "recovery-*")) // the pattern is sound
	for _, path := range earlier {
		var era uint64
		if _, err := fmt.Sscanf(filepath.Base(path), fileName, &era); err == nil {
			choice.LeastEra = max(choice.LeastEra, era+1)
		}
	}
	key, err := enrol.ReadKey(filepath.Join(c.dir, RecoveryKeyFile))
	if err != nil {
		return nil, "", inputError{err}
	}
	plan, err := recovery.Make(genesis, key, choice)
	if err != nil {
		return nil, "", inputError{err}
	}
	name := fmt.Sprintf(fileName, plan.Era())
	return plan, filepath.Join(c.dir, name), writeFiles(c.dir, file{name, ledger.Marshal(plan), secret})
}
