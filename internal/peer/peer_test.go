package peer

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const timeout = 30 * time.Second

type delivery struct {
	from  ledger.Key
	topic Topic
	frame []byte
}

// A station is a network that keeps what it receives and what it logs.
type station struct {
	*Network
	key   ledger.Key
	inbox chan delivery

	mu  sync.Mutex
	log bytes.Buffer
}

func nodeConfig(t testing.TB, authority *enrol.Authority, name string) Config {
	credentials := enroltest.Credentials(t, authority, enrol.Identity{Name: name, Hospital: "mercy", Node: true})
	return Config{Listen: "127.0.0.1:0", Credentials: credentials}
}

func start(t testing.TB, config Config) *station {
	t.Helper()
	s := &station{key: config.Credentials.Key, inbox: make(chan delivery, 1<<12)}
	config.Logger = slog.New(slog.NewTextHandler(s, nil))
	if config.Receive == nil {
		config.Receive = func(from ledger.Key, topic Topic, frame []byte) error {
			s.inbox <- delivery{from, topic, frame}
			return nil
		}
	}
	var err error
	if s.Network, err = Listen(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// pair returns two nodes, of which the first knows where the second is.
func pair(t testing.TB, receive func(ledger.Key, Topic, []byte) error) (north, south *station) {
	authority := enroltest.Authority(t)
	config := nodeConfig(t, authority, "south")
	config.Receive = receive
	north, south = start(t, nodeConfig(t, authority, "north")), start(t, config)
	north.Learn(south.key, south.Address())
	return north, south
}

func (s *station) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.Write(line)
}

func (s *station) logged(text string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Count(s.log.String(), text)
}

func (s *station) next(t *testing.T) delivery {
	t.Helper()
	select {
	case d := <-s.inbox:
		return d
	case <-time.After(timeout):
		t.Fatal("nothing arrived")
		return delivery{}
	}
}

// reach sends, as the protocol would, until a frame arrives. It returns the first that does.
func (s *station) reach(t *testing.T, to *station, topic Topic, frame string) delivery {
	t.Helper()
	eventually(t, "a frame arrives", func() bool {
		s.Send(to.key, topic, []byte(frame))
		return len(to.inbox) > 0
	})
	return to.next(t)
}

// connect waits until the lane is open, after which no frame can go stale.
func (s *station) connect(t testing.TB, to *station, topic Topic) {
	t.Helper()
	eventually(t, "the lane opens", func() bool {
		r := s.remote(to.key)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.links[topic.Lane()].use(time.Now())
		return r.links[topic.Lane()].conn != nil
	})
}

func (s *station) queuedBytes(to ledger.Key, topic Topic) int {
	r := s.remote(to)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.links[topic.Lane()].bytes
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	north, south := pair(t, nil)
	for topic := range Topic(topicCount) {
		north.connect(t, south, topic)
		frames := [][]byte{nil, random(recordBytes - headerBytes), random(1), random(syscallBytes + 1), random(Control.MaxFrameBytes())}
		for size := range 500 {
			frames = append(frames, random(size))
		}
		if topic == History {
			frames = append(frames, random(4*maxUnseenBytes+1))
		}
		for _, frame := range frames {
			north.Send(south.key, topic, frame)
		}
		for i, frame := range frames {
			if d := south.next(t); d.from != north.key || d.topic != topic || !bytes.Equal(d.frame, frame) {
				t.Fatalf("frame %d on %v came as %d bytes on %v from %v", i, topic, len(d.frame), d.topic, d.from)
			}
		}
	}
}

func TestAFrameThatTheSocketCutsShortIsFinishedBeforeTheNext(t *testing.T) {
	reading, arrived := make(chan struct{}), make(chan []byte, 1<<12)
	north, south := pair(t, func(_ ledger.Key, _ Topic, frame []byte) error {
		<-reading
		arrived <- frame
		return nil
	})
	north.connect(t, south, Copies)
	r := north.remote(south.key)
	eventually(t, "the connection rests", func() bool { return !r.writing() })
	var frames [][]byte
	for range copiesLane.maxQueueBytes() / 4 / maxDirectBytes { // more than the sockets hold
		frames = append(frames, random(maxDirectBytes))
	}
	for _, frame := range frames {
		north.Send(south.key, Copies, frame)
	}
	close(reading)
	eventually(t, "all arrive", func() bool { return len(arrived) == len(frames) })
	for i, frame := range frames {
		if !bytes.Equal(<-arrived, frame) {
			t.Fatalf("frame %d differs", i)
		}
	}
}

func TestAFrameSentJustBeforeCloseArrives(t *testing.T) {
	north, south := pair(t, nil)
	north.connect(t, south, Control)
	north.Send(south.key, Control, []byte("yield"))
	if err := north.Close(); err != nil {
		t.Fatal(err)
	}
	south.next(t)
}

func TestTheDiallersAddressIsLearnedAndOutlivesAnOutdatedOne(t *testing.T) {
	north, south := pair(t, nil)
	north.reach(t, south, Control, "ping")
	south.Learn(north.key, "127.0.0.1:1")
	south.reach(t, north, Control, "pong")
}

func TestGreetingIntroducesBothSides(t *testing.T) {
	authority := enroltest.Authority(t)
	north, south := start(t, nodeConfig(t, authority, "north")), start(t, nodeConfig(t, authority, "south"))
	if key, err := north.Greet(t.Context(), south.Address()); err != nil || key != south.key {
		t.Fatalf("greeted %v, %v; want %v", key, err, south.key)
	}
	south.reach(t, north, History, "ping")
	north.reach(t, south, History, "pong")
}

func TestOneFrameOpensEveryLiveLane(t *testing.T) {
	north, south := pair(t, nil)
	north.reach(t, south, Control, "ping")
	inlets := &south.remote(north.key).inlets
	eventually(t, "the live lanes open", func() bool { return !inlets[blocksLane].holds(nil) && !inlets[copiesLane].holds(nil) })
	if !inlets[backgroundLane].holds(nil) {
		t.Error("the background lane opened unasked")
	}
}

func TestNothingSharesALaneWithWhatAppendsWaitOnOrWithNewBodies(t *testing.T) {
	for _, alone := range []Topic{Control, Blocks, Copies, Bodies} {
		for other := range Topic(topicCount) {
			if other != alone && other.Lane() == alone.Lane() {
				t.Errorf("%v would wait behind %v", alone, other)
			}
		}
	}
}

func TestOnlyNodesOfOneLogShakeHands(t *testing.T) {
	authority := enroltest.Authority(t)
	otherLog := nodeConfig(t, authority, "east")
	otherLog.Log[0] = 1
	writer := nodeConfig(t, authority, "east")
	writer.Credentials = enroltest.Credentials(t, authority, enrol.Identity{Name: "pharmacy", Hospital: "mercy", Writer: true})
	foreign := nodeConfig(t, enroltest.Authority(t), "east")

	for name, c := range map[string]struct {
		config Config
		says   string
	}{
		"another log":        {otherLog, "same genesis"},
		"a client":           {writer, "not enrolled as a node"},
		"another consortium": {foreign, "unknown authority"},
	} {
		t.Run(name, func(t *testing.T) {
			north, outsider := start(t, nodeConfig(t, authority, "north")), start(t, c.config)
			outsider.clientTLS.VerifyConnection = nil // only our side refuses
			if _, err := north.Greet(t.Context(), outsider.Address()); err == nil || !strings.Contains(err.Error(), c.says) {
				t.Errorf("dialling it: got %v, want %q", err, c.says)
			}
			if _, err := outsider.Greet(t.Context(), north.Address()); err == nil {
				t.Error("it was let in")
			}
			eventually(t, "the refusal is logged", func() bool { return north.logged(c.says) > 0 })
		})
	}
}

func TestFramesNeverGoToAnotherNodeAtTheAddress(t *testing.T) {
	north, south := pair(t, nil)
	gone := ledger.Key{1}
	north.Learn(gone, south.Address())
	eventually(t, "the mistake is logged", func() bool {
		north.Send(gone, Control, []byte("private"))
		return north.logged("belongs to another node, south") > 0 || len(south.inbox) > 0
	})
	if len(south.inbox) > 0 {
		t.Error("south got a frame that was meant for another")
	}
}

func TestARestartedPeerIsReachedAndGetsNothingStale(t *testing.T) {
	north, south := pair(t, nil)
	north.reach(t, south, Blocks, "before")
	config := south.config
	config.Listen, config.Receive = south.Address(), nil
	if err := south.Close(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "frames are dropped", func() bool {
		north.Send(south.key, Blocks, []byte("stale"))
		return north.logged("cannot reach") > 0
	})
	eventually(t, "the queue empties", func() bool { return north.queuedBytes(south.key, Blocks) == 0 })

	if d := north.reach(t, start(t, config), Blocks, "after"); string(d.frame) != "after" {
		t.Errorf("the first frame after the restart is %q", d.frame)
	}
	if lines := north.logged("cannot reach"); lines != 1 {
		t.Errorf("one outage took %d log lines", lines)
	}
}

func TestAPeerHasEndedOnlyIfAnAddressThatWorkedRefuses(t *testing.T) {
	authority := enroltest.Authority(t)
	var ended atomic.Pointer[ledger.Key]
	config := nodeConfig(t, authority, "north")
	config.Ended = func(node ledger.Key) { ended.Store(&node) }
	north, south := start(t, config), start(t, nodeConfig(t, authority, "south"))
	north.Learn(south.key, "127.0.0.1:1")
	eventually(t, "it gives up on the wrong address", func() bool {
		north.Send(south.key, Control, nil)
		return north.logged("cannot reach") > 0
	})
	north.Learn(south.key, south.Address())
	north.reach(t, south, Control, "")
	if ended.Load() != nil {
		t.Fatal("a live peer was said to have ended")
	}
	_ = south.Close()
	eventually(t, "its end is told", func() bool {
		north.Send(south.key, Control, nil)
		return ended.Load() != nil && *ended.Load() == south.key
	})
}

func TestAStuckLaneIsBoundedAndHoldsUpNoOther(t *testing.T) {
	stuck, release, control := await.NewSignal(), make(chan struct{}), await.NewSignal()
	north, south := pair(t, func(_ ledger.Key, topic Topic, _ []byte) error {
		if topic == Control {
			control.Raise()
		} else {
			stuck.Raise()
			<-release
		}
		return nil
	})
	defer close(release)
	frame := make([]byte, 1<<20)
	eventually(t, "the receiver blocks", func() bool {
		north.Send(south.key, Blocks, frame)
		return len(stuck) > 0
	})
	for range 1000 {
		north.Send(south.key, Blocks, frame)
	}
	if queued := north.queuedBytes(south.key, Blocks); queued > blocksLane.maxQueueBytes()+2*len(frame) {
		t.Errorf("%d bytes are queued", queued)
	}
	eventually(t, "a control frame passes", func() bool {
		north.Send(south.key, Control, nil)
		return len(control) > 0
	})
}

func TestAConnectionThatTakesNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	ours, theirs := net.Pipe()
	defer theirs.Close()
	if _, err := (&socket{Conn: ours, deadAfter: minDeadAfter}).Write([]byte("anyone?")); err == nil {
		t.Error("a write that nobody read succeeded")
	}
}

// dial opens a connection that no link uses.
func (s *station) dial(t *testing.T, address string, lane Lane) (*conn, error) {
	raw, err := dial.TCP(t.Context(), address)
	if err != nil {
		return nil, err
	}
	return s.open(t.Context(), raw, lane, newHandshakeTimeout())
}

func TestABadFrameClosesItsConnectionOnly(t *testing.T) {
	for name, send := range map[string]func(*conn) error{
		"refused": func(c *conn) error {
			return c.write([]waiting{{frame: frame{Control, [][]byte{[]byte("bad")}}}, {frame: frame{Control, [][]byte{[]byte("behind")}}}})
		},
		"too large": func(c *conn) error {
			length := binary.BigEndian.AppendUint32(nil, uint32(Control.MaxFrameBytes()+1))
			_, err := c.tls.Write(append(length, byte(Control)))
			return err
		},
		"does not carry topic 1": func(c *conn) error {
			return c.write([]waiting{{frame: frame{Blocks, [][]byte{[]byte("astray")}}}})
		},
		fmt.Sprint("does not carry topic ", topicCount): func(c *conn) error {
			return c.write([]waiting{{frame: frame{topic: topicCount}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inbox := make(chan delivery, 1<<12)
			north, south := pair(t, func(_ ledger.Key, _ Topic, frame []byte) error {
				if string(frame) == "bad" {
					return errors.New("refused")
				}
				inbox <- delivery{frame: frame}
				return nil
			})
			south.inbox = inbox
			c, err := north.dial(t, south.Address(), controlLane)
			if err != nil {
				t.Fatal(err)
			}
			defer c.close()
			if err := send(c); err != nil {
				t.Fatal(err)
			}
			_ = c.awaitHangUp()
			if south.logged(name) != 1 {
				t.Errorf("%q is not logged", name)
			}
			if d := north.reach(t, south, Control, "good"); string(d.frame) != "good" {
				t.Errorf("%q came in behind a bad frame", d.frame)
			}
		})
	}
}

func TestStrangersCannotKeepPeersOut(t *testing.T) {
	north, south := pair(t, nil)
	for i := range maxHandshakes + 100 {
		stranger, err := net.Dial("tcp", south.Address())
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
		if i%10 == 0 {
			_, _ = stranger.Write(random(i))
		}
	}
	north.reach(t, south, Control, "ping")
	if held := south.handshakes.Len(); held > maxHandshakes {
		t.Errorf("%d strangers are held", held)
	}
	if lines := south.logged("\n"); lines != 1 {
		t.Errorf("strangers took %d log lines", lines)
	}
}

func TestGreetEndsWithItsContext(t *testing.T) {
	north, _ := pair(t, nil)
	silent, err := listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := north.Greet(ctx, silent.Addr().String()); err == nil || strings.Contains(err.Error(), "no answer within") {
		t.Errorf("got %v, want the context to end it", err)
	}
}

func TestHelloIsPinnedAndNamesAnUnknownVersion(t *testing.T) {
	h := hello{version: ledger.FirstProtocol, log: ledger.Hash{0xab}, lane: copiesLane, address: "a:1"}
	want := "06ab" + strings.Repeat("00", 31) + "0203613a31"
	if got := fmt.Sprintf("%x", ledger.Marshal(&h)); got != want {
		t.Errorf("a hello is %s, want %s", got, want)
	}
	for _, version := range []ledger.Protocol{ledger.FirstProtocol - 1, ledger.LatestProtocol + 1} {
		if _, err := parseHello([]byte{byte(version), 7}, h.log); err == nil || !strings.Contains(err.Error(), fmt.Sprint("protocol version ", version)) {
			t.Errorf("got %v, want the version named", err)
		}
	}
}

func TestAnEarlierProgramIsRefusedOnlyWhileTheLogMayBeBelowTheFloor(t *testing.T) {
	for own := ledger.FirstProtocol; own <= ledger.LatestProtocol; own++ {
		n := &Network{config: Config{Protocol: func() ledger.Protocol { return own }}}
		if err := checkFloor(n.hello(greeting).version, ledger.FirstProtocol); err != nil {
			t.Errorf("a node of this program whose log is at version %d is refused: %v", own, err)
		}
		for _, theirs := range []ledger.Protocol{ledger.FirstProtocol, ledger.Protocol7} {
			if err := checkFloor(theirs, own); (err == nil) != (own >= ledger.Protocol8) || err != nil && !strings.Contains(err.Error(), "stop every node") {
				t.Errorf("at version %d, a hello of version %d gets %v", own, theirs, err)
			}
		}
	}
}

func FuzzHello(f *testing.F) {
	good := ledger.Marshal(&hello{version: ledger.FirstProtocol, address: "a:1"})
	f.Add(append(binary.BigEndian.AppendUint32(nil, uint32(len(good))), good...))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := readSized(bytes.NewReader(data), maxHelloBytes)
		if err != nil {
			return
		}
		h, err := parseHello(frame, ledger.Hash{})
		if err == nil && (!bytes.Equal(ledger.Marshal(&h), frame) || h.lane >= laneCount && h.lane != greeting) {
			t.Errorf("accepted %x", frame)
		}
	})
}

func TestAFalseLengthAllocatesLittle(t *testing.T) {
	var asked int
	claim := bytes.NewReader(binary.BigEndian.AppendUint32(nil, uint32(Blocks.MaxFrameBytes())))
	_, err := readSized(io.MultiReader(claim, readerFunc(func(b []byte) (int, error) {
		asked = len(b)
		return 0, io.EOF
	})), Blocks.MaxFrameBytes())
	if err == nil || asked > maxUnseenBytes {
		t.Errorf("made room for %d bytes, and ended with %v", asked, err)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func BenchmarkLane(b *testing.B) {
	for _, size := range []int{200, 256 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			inFlight := make(chan struct{}, 32)
			north, south := pair(b, func(ledger.Key, Topic, []byte) error {
				<-inFlight
				return nil
			})
			north.connect(b, south, Blocks)
			frame := random(size)
			b.SetBytes(int64(size))
			for b.Loop() {
				inFlight <- struct{}{}
				north.Send(south.key, Blocks, frame)
			}
		})
	}
}

func TestABarredNodeIsHungUpOnBeforeItSendsAnything(t *testing.T) {
	authority := enroltest.Authority(t)
	config := nodeConfig(t, authority, "south")
	config.Barred = func(ledger.Key, string) bool { return true }
	north, south := start(t, nodeConfig(t, authority, "north")), start(t, config)
	c, err := north.dial(t, south.Address(), blocksLane)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	timer := time.AfterFunc(timeout, c.close)
	if _ = c.awaitHangUp(); !timer.Stop() {
		t.Error("it was left to send a frame of 128 MiB")
	}
}
