package config

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
)

// unitTimes returns the lease that the systemd unit asks for, and how long it waits in line before it stops its node with no turn.
func unitTimes(t *testing.T) (lease, patience time.Duration) {
	unit, err := os.ReadFile("../../../deploy/kestrel.service")
	if err != nil {
		t.Fatal(err)
	}
	flags := regexp.MustCompile(`(?m)^ExecStop=.* node drain .* --for (\w+) --timeout (\w+)`).FindSubmatch(unit)
	if flags == nil {
		t.Fatal("the unit does not drain")
	}
	parse := func(text []byte) time.Duration {
		d, err := time.ParseDuration(string(text))
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	return parse(flags[1]), parse(flags[2])
}

// Otherwise every machine in line would stop at once.
func TestAMachineThatDiesInItsTurnIsReplacedBeforeTheUnitsInLineGiveUp(t *testing.T) {
	const toCopy = 5 * time.Minute
	if lease, patience := unitTimes(t); lease+defaultReplaceAfter+toCopy > patience {
		t.Errorf("a lease of %v and self-healing after %v outlast a wait of %v", lease, defaultReplaceAfter, patience)
	}
}

func TestKnownBugUnitsThatGetNoTurnStopTogether(t *testing.T) {
	const ahead = 4 // the other acceptors of five, which go one at a time
	var broken error
	if lease, patience := unitTimes(t); patience > 0 && patience < ahead*lease {
		broken = fmt.Errorf("a unit stops with no turn after %v, and those ahead of it may take %v", patience, ahead*lease)
	}
	knownbug.Expect(t, broken, "stops with no turn")
}
