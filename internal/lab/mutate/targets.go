package mutate

import "strings"

func in(packages ...string) (paths []string) {
	for _, p := range packages {
		paths = append(paths, "example.com/kestrel/internal/"+p)
	}
	return paths
}

// Targets lists what is mutated. The signer and the chain must be caught by their own tests, and not by the simulator's luck.
var Targets = []Target{
	{Name: "signer", files: []string{"internal/consensus/safety/*.go"}, kind: everything, tests: in("consensus/safety")},
	{Name: "chain", files: []string{"internal/consensus/chain/*.go"}, kind: everything, tests: in("consensus/chain")},
	{
		Name: "old-disks", kind: everything, tests: in("consensus/paxos"), only: []string{"enough", "sure", "sureOf"},
		files: []string{"internal/consensus/paxos/answers.go", "internal/consensus/paxos/olddisks.go"},
	},
	{
		Name: "store", kind: syncs, tests: in("store/disk/...", "store/charterstore", "store/packstore", "archive", "store/blockstore"),
		files: []string{"internal/store/*/*.go", "internal/archive/*.go", "internal/archive/archiver/*.go", "internal/index/*.go", "internal/store/disk/vfs/*.go"},
	},
}

// excuses lists the mutants that no test can notice: the function, how the removed text begins, and why.
var excuses = [][3]string{
	{"mustApply", "err != nil", "it guards against a bug in the replicated state"},
	{"mustApply", "panic(", "it guards against a bug in the replicated state"},
	{"Learn", "!seen", "it only saves checking a signature"},
	{"compare", "lie == nil", "any of several lies will do"},
	{"HardState", "ok", "a node that the recovery does not name would get a seat that is in no group"},
	{"Take", "r.chain.Drain()", "it only frees memory"},
}

func excuseFor(function, removed string) string {
	for _, e := range excuses {
		if e[0] == function && strings.HasPrefix(removed, e[1]) {
			return e[2]
		}
	}
	return ""
}
