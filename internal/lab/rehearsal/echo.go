package rehearsal

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

// Each seat's machine answers a datagram with the time by its clock. Every machine asks every seat once a second.
// That measures the links, and lets the marks of all machines be put on one clock.

// echoSeconds is how long a machine keeps only its quickest exchange with a seat, which is the one that no queue has skewed.
const echoSeconds = 10

// An Echo is one exchange with a seat's machine, in µs.
type Echo struct {
	RoundTrip int64 `json:"round_trip"` // 0 if there was none
	Ahead     int64 `json:"ahead"`      // the seat's clock, less this machine's
}

// exchangeEchoes returns, for each seat's host, an echo for each echoSeconds of the load.
func (m *Machine) exchangeEchoes(ctx context.Context) (map[string][]Echo, error) {
	port := fmt.Sprint(m.Port) // of UDP, which no node uses
	var hosts []string
	for _, machine := range m.Seats {
		hosts = append(hosts, hostOf(machine))
	}
	if slices.Contains(hosts, m.Host) {
		listener, err := net.ListenPacket("udp", net.JoinHostPort(m.Host, port))
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		go answerEchoes(listener)
	}
	echoes := map[string][]Echo{}
	var asking sync.WaitGroup
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		best := make([]Echo, m.lastSecond()/echoSeconds+1)
		echoes[host] = best
		asking.Go(func() {
			m.eachSecond(ctx, m.lastSecond(), func(second int) {
				time.Sleep(time.Second / 3) // clear of the machine's other readings
				e, ok := askEcho(net.JoinHostPort(host, port))
				if kept := &best[second/echoSeconds]; ok && (kept.RoundTrip == 0 || e.RoundTrip < kept.RoundTrip) {
					*kept = e
				}
			})
		})
	}
	asking.Wait()
	return echoes, nil
}

func answerEchoes(listener net.PacketConn) {
	for datagram := make([]byte, 8); ; {
		n, from, err := listener.ReadFrom(datagram)
		if err != nil {
			return
		}
		binary.BigEndian.PutUint64(datagram, uint64(time.Now().UnixMicro()))
		_, _ = listener.WriteTo(datagram[:n], from) // the asker does without
	}
}

// askEcho makes a few exchanges, since the first may have to wake the machines, and returns the quickest.
func askEcho(address string) (best Echo, ok bool) {
	conn, err := net.Dial("udp", address)
	if err != nil {
		return Echo{}, false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second / 2)) // it fails only on a closed connection
	datagram := make([]byte, 8)
	for range 2 {
		sent := time.Now()
		if _, err := conn.Write(datagram); err != nil {
			break
		} else if _, err := conn.Read(datagram); err != nil {
			break
		}
		trip := max(1, time.Since(sent).Microseconds())
		if !ok || trip < best.RoundTrip {
			best, ok = Echo{trip, int64(binary.BigEndian.Uint64(datagram)) - sent.UnixMicro() - trip/2}, true
		}
	}
	return best, ok
}
