package links

import (
	"errors"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"example.com/kestrel/internal/node/config"
)

const (
	testSpeed = 4 << 20
	testBytes = 2 << 20
	// No transfer can be quicker than this through a cap. A slow machine only makes it slower.
	leastTime = time.Second * (testBytes - burstBytes) / testSpeed * 9 / 10
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == "call" { // as a node that calls a service
		conn, err := net.Dial("tcp", os.Args[2])
		if err == nil {
			err = echo(conn)
		}
		if err != nil {
			log.Fatal(err)
		}
		return
	}
	os.Exit(m.Run())
}

// echo takes in all the bytes before it sends any back, so that each direction can be timed alone.
func echo(conn net.Conn) error {
	data := make([]byte, testBytes)
	_, readErr := io.ReadFull(conn, data)
	_, err := conn.Write(data[:1])
	_, ackErr := io.ReadFull(conn, data[:1])
	_, writeErr := conn.Write(data)
	_, _ = io.Copy(io.Discard, conn) // until the other end has it all
	return errors.Join(readErr, err, ackErr, writeErr)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestKernelShaping(t *testing.T) {
	if !Isolated() {
		cmd, err := Isolate(t.Context(), "-test.run=^TestKernelShaping$")
		if err != nil {
			t.Skip(err)
		}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	network, err := New(testSpeed)
	must(t, err)
	checkCap(t, network)
}

func TestSimulatedShaping(t *testing.T) { checkCap(t, newSimulated(testSpeed)) }

// checkCap requires that a connection which a node makes by itself is capped and counted, both ways.
func checkCap(t *testing.T, network Network) {
	defer network.Close()
	f := config.Defaults()
	f.Peer.Listen, f.Peer.Advertise, f.Client.Listen, f.Client.Advertise = "localhost:1", "localhost:1", "localhost:2", "localhost:2"
	must(t, network.Attach("n1", f))
	service, err := net.Listen("tcp", net.JoinHostPort(network.Host(), "0"))
	must(t, err)
	defer service.Close()
	address, err := network.Route("n1", service.Addr().String())
	must(t, err)
	cmd := exec.Command(os.Args[0], "call", address)
	network.Prepare("n1", cmd)
	must(t, cmd.Start())
	conn, err := service.Accept()
	must(t, err)

	data := make([]byte, testBytes)
	for _, way := range []struct {
		name          string
		send, receive int
	}{{"in", testBytes, 1}, {"out", 1, testBytes}} {
		began := time.Now()
		_, err := conn.Write(data[:way.send])
		must(t, err)
		_, err = io.ReadFull(conn, data[:way.receive])
		must(t, err)
		if took := time.Since(began); took < leastTime {
			t.Errorf("the way %s took only %v", way.name, took)
		}
	}
	must(t, errors.Join(conn.Close(), cmd.Wait()))
	traffic, err := network.Traffic()
	must(t, err)
	if got := traffic["n1"]; got.BytesIn < testBytes || got.BytesOut < testBytes {
		t.Errorf("it counted %+v", got)
	}
}
