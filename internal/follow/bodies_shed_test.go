package follow

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// roomy is two groups, whose links have room for the work of two that shed.
var roomy = setting{replicas: 16, archived: true, link: 300e6}

// warmUp runs the log in a version of the protocol, until the replicas have found it busy and told each other of their loads.
func (w *world) warmUp(p ledger.Protocol) {
	w.speak(p)
	w.passArchived(IdleRest + 3*loadReportEvery/2)
}

func (w *world) speak(p ledger.Protocol) {
	w.see(func(v *FetchView) { v.Membership = new(*v.Membership); v.Membership.Protocol = p })
}

// starve makes replicas' timers late, each by more than the last.
func starve(replicas ...*member) {
	for i, m := range replicas {
		m.shedder.handicap.Store(int64(5*time.Millisecond + time.Duration(i)*time.Millisecond/10))
	}
}

func (w *world) wantShedding(want ...*member) {
	w.Helper()
	for _, m := range w.replicas {
		if sheds := slices.Contains(m.shedder.shedding(), m.key); sheds != slices.Contains(want, m) || sheds && !m.config.Health.Pressed() {
			w.Errorf("%s sheds: %v", m.name, sheds)
		}
	}
}

func TestSlowReplicasShedAndThenHoldNoOneUp(t *testing.T) {
	for name, slowDown := range map[string]func(*member){
		"short of processor": func(m *member) { starve(m); m.out.bytesPerSecond = peak / 2 },
		"behind":             func(m *member) { m.in.bytesPerSecond = peak * 3 / 4 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, roomy, func(w *world) {
				w.warmUp(ledger.Protocol7)
				slow, rest := w.replicas[:2], w.replicas[2:]
				w.locked(func() { slowDown(slow[0]); slowDown(slow[1]) })
				w.passArchived(7 * time.Second)
				w.reset()
				w.passArchived(backoffFor + time.Second)
				w.wantShedding(slow...)
				w.wantAll(rest, 100*time.Millisecond)
				w.wantThrift(1.02)
				if sent, _, _ := w.times(slow); sent > 0 {
					t.Error("they still forward")
				}
			})
		})
	}
}

func TestOnlyTheSlowestTwoOfEightShed(t *testing.T) {
	play(t, eight, func(w *world) {
		w.rate /= 2
		w.warmUp(ledger.Protocol7)
		starve(w.replicas[:3]...)
		w.passArchived(2 * time.Second)
		w.wantShedding(w.replicas[1:3]...)
	})
}

func TestAReplicaShedsIfItWritesFarMoreThanTheRest(t *testing.T) {
	play(t, eight, func(w *world) {
		w.makes = w.replicas // each one's copies take nearly half of its link
		w.warmUp(ledger.Protocol7)
		w.passArchived(time.Second)
		w.wantShedding()
		w.makes = append(slices.Repeat(w.replicas[:1], 3), w.replicas...)
		w.passArchived(2 * time.Second)
		w.wantShedding(w.replicas[0])
	})
}

func TestAHeavyWriterStandsInForNoOneAndServesNoHistory(t *testing.T) {
	play(t, setting{replicas: 8, archived: true, link: roomy.link}, func(w *world) {
		heavy, wiped := w.replicas[0], w.replicas[7]
		w.makes = append(slices.Repeat(w.replicas[:1], 3), w.replicas...)
		starve(w.replicas[5:7]...)
		w.pass(3 * time.Second)
		w.wantShedding(heavy, w.replicas[6])
		w.reset()
		ask := &bodyAsk{history, []ref{{Key: packstore.KeyOf(&w.blocks[0].Packs[0].PackHeader), Height: 1}}}
		w.acceptors[0].send(heavy.key, peer.Asks, encodeBodyFrame(ask)) // an acceptor is not told who sheds
		w.wipe(wiped)
		w.pass(5 * time.Second)
		if sent, _, _ := w.times([]*member{heavy}); sent > 0 {
			t.Error("it sent bodies")
		}
		w.wantAll([]*member{wiped}, time.Minute)
	})
}

func TestAReplicaThatHasRecoveredForwardsAgain(t *testing.T) {
	play(t, eight, func(w *world) {
		w.warmUp(ledger.Protocol7)
		starve(w.replicas[3])
		w.passArchived(2 * time.Second)
		w.replicas[3].shedder.handicap.Store(0)
		w.passArchived(shedFor - time.Second)
		w.wantShedding(w.replicas[3])
		w.passArchived(2 * time.Second)
		w.wantShedding()
		w.wantAll(w.replicas, 150*time.Millisecond)
		w.wantThrift(1.01)
	})
}

func TestNoneShedsWhenThatWouldNotHelp(t *testing.T) {
	for name, c := range map[string]struct {
		protocol ledger.Protocol
		link     int64
		slow     int
	}{
		"all are slow":               {ledger.Protocol7, worldLink, 8},
		"the others' links are full": {ledger.Protocol7, peak, 1},
		"an earlier protocol":        {ledger.FirstProtocol, worldLink, 1},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setting{replicas: 8, archived: true, link: c.link}, func(w *world) {
				w.warmUp(c.protocol)
				starve(w.replicas[:c.slow]...)
				w.passArchived(2 * time.Second)
				w.wantShedding()
			})
		})
	}
}

func TestAReplicaTakesItsWorkBackWhenItsMatesAreNoBetterOff(t *testing.T) {
	for name, slowDown := range map[string]func(*member){
		"short of processor": func(m *member) { starve(m) },
		"unable to carry it": func(m *member) { m.out.bytesPerSecond = peak / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, eight, func(w *world) {
				w.warmUp(ledger.Protocol7)
				starve(w.replicas[0])
				w.passArchived(2 * time.Second)
				w.wantShedding(w.replicas[0])
				w.replicas[0].shedder.handicap.Store(0)
				for _, m := range w.replicas[1:] {
					w.locked(func() { slowDown(m) })
				}
				w.pass(4 * time.Second)
				w.reset()
				w.pass(time.Second)
				if sent, _, _ := w.times(w.replicas[:1]); sent == 0 {
					t.Error("it still forwards nothing")
				}
			})
		})
	}
}

func TestAParentThatShedsIsLeftAtOnce(t *testing.T) {
	playRelays(t, 12, largePayload, func(w *relayWorld) {
		slow := w.nodes[worldAcceptors]
		w.locked(func() { slow.lag = 120 * time.Millisecond }) // too little for a hedge to show
		slow.config.Health.pressed.Store(true)
		w.pass(streamFor + 2*spanEvery)
		w.locked(func() {
			for _, m := range w.nodes {
				m.worstLag = 0
			}
		})
		w.pass(2 * backoffFor)
		w.wantAll(60 * time.Millisecond)
	})
}

func TestCopyingYieldsOnlyWhileItKeepsUp(t *testing.T) {
	play(t, roomy, func(w *world) {
		w.warmUp(ledger.Protocol7)
		slow, other := w.replicas[0], w.replicas[1]
		if !slow.CanWait() {
			t.Fatal("a replica that keeps up with a busy log does not yield")
		}
		w.locked(func() { slow.in.bytesPerSecond = peak * 3 / 4 })
		w.passArchived(7*time.Second + hasteFor)
		if slow.CanWait() || !other.CanWait() {
			t.Errorf("the replica that is behind yields: %v; one that is not: %v", slow.CanWait(), other.CanWait())
		}
	})
}
