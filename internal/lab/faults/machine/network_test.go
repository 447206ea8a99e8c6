package machine

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

var toClients, fromClients = RouteOf("n1", Clients), RouteOf(Clients, "n1")

// connect returns both ends of a client's connection to a node.
func connect(t *testing.T) (change func(func(*Conditions)), client, node net.Conn) {
	dir := t.TempDir()
	control, err := NewControl(dir)
	must(t, err)
	conditions, err := watch(dir)
	must(t, err)
	listener, err := (&network{self: "n1", conditions: conditions}).listen("tcp", "127.0.0.1:0")
	must(t, err)
	client, err = net.Dial("tcp", listener.Addr().String())
	must(t, err)
	node, err = listener.Accept()
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(client.Close(), node.Close(), listener.Close(), control.Close())) })
	return func(f func(*Conditions)) { must(t, control.Change(f)) }, client, node
}

func say(t *testing.T, conn net.Conn, words string) {
	_, err := io.WriteString(conn, words)
	must(t, err)
}

func hear(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("heard %q, %v; want %q", got, err, want)
	}
}

func TestACutHoldsOneDirectionUntilItHeals(t *testing.T) {
	change, client, node := connect(t)
	change(func(c *Conditions) { c.Links[toClients] = Link{Cut: true} })
	say(t, node, "reply")
	say(t, client, "request")
	hear(t, node, "request")
	must(t, client.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if n, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut link gave %d bytes, %v", n, err)
	}
	change(func(c *Conditions) { clear(c.Links) })
	hear(t, client, "reply")
}

func TestAResetLosesWhatWasOnItsWay(t *testing.T) {
	change, client, node := connect(t)
	change(func(c *Conditions) { c.Links[toClients] = Link{Cut: true} })
	say(t, node, "reply")
	change(func(c *Conditions) { clear(c.Links); c.Resets[toClients]++ })
	if heard, err := io.ReadAll(client); len(heard) > 0 || err == nil {
		t.Fatalf("a connection that was reset gave %q, %v", heard, err)
	}
}

func TestSlowLinksKeepOrderAndTakeTheirTime(t *testing.T) {
	const least = 100 * time.Millisecond
	words := string(make([]byte, 2*packetBytes)) + "end"
	for _, link := range []Link{{Delay: least, Jitter: least}, {Loss: 1}, {BytesPerSecond: 10 * packetBytes}} {
		change, client, node := connect(t)
		change(func(c *Conditions) { c.Links[fromClients] = link })
		began := time.Now()
		say(t, client, words)
		if hear(t, node, words); time.Since(began) < least {
			t.Errorf("%+v took only %v", link, time.Since(began))
		}
	}
}
