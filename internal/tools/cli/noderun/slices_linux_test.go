package noderun

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANodeAsksForShortTimeSlicesAndKeepsItsNiceness(t *testing.T) {
	before, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil || before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL {
		t.Skip("this kernel has no time slices to set")
	}
	shortenTimeSlices()
	after, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil || after.Runtime != uint64(timeSlice) || after.Nice != before.Nice {
		t.Errorf("%+v became %+v: %v", before, after, err)
	}
}
