package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestALeadersWrongClockMisdatesNoBlock(t *testing.T) {
	for _, skew := range []time.Duration{-2 * time.Hour, -time.Minute, time.Minute, 8 * time.Hour} {
		for _, oneDown := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, ", one down: ", oneDown), func(t *testing.T) {
				s := tell(t, Options{Acceptors: 3})
				right := s.followers()[0]
				if oneDown {
					s.followers()[1].PowerOff()
				}
				s.Leader().skew = skew
				s.Run(20 * time.Second)
				s.append()
				dated := time.UnixMilli(int64(s.log[len(s.log)-1].Time))
				if off := right.clock().Sub(dated).Abs(); off > time.Second {
					t.Errorf("the block's time is %v out", off)
				}
			})
		}
	}
}
