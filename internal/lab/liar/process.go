package liar

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

const (
	argument  = "run-as-liar"
	tickEvery = 5 * time.Millisecond
)

// A Process is a running liar. It reads orders from its standard input, echoes
// each once it is in force, and ends when that input does.
type Process struct {
	cmd    *exec.Cmd
	orders io.WriteCloser
	echoes *json.Decoder
}

// Start runs a copy of this program, which must call [Divert], as a liar with
// the key and address in a node's configuration. The node itself must be off.
// The liar joins as a node with an empty disk does. It serves no clients.
func Start(configPath string) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &Process{cmd: exec.Command(self, argument, configPath)}
	p.cmd.Stderr = os.Stderr
	if p.orders, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	echoes, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.echoes = json.NewDecoder(echoes)
	return p, p.cmd.Start()
}

// Order replaces the liar's orders.
func (p *Process) Order(orders Orders) error {
	if err := errors.Join(json.NewEncoder(p.orders).Encode(orders), p.echoes.Decode(&Orders{})); err != nil {
		return fmt.Errorf("the liar takes no orders: %w", err)
	}
	return nil
}

// Stop ends the liar, and all that it knew with it. It fails if the liar had crashed.
func (p *Process) Stop() error { return errors.Join(p.orders.Close(), p.cmd.Wait()) }

// Divert runs a liar and exits, if this process was started as one.
func Divert() {
	if len(os.Args) == 3 && os.Args[1] == argument {
		if err := run(os.Args[2]); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

func run(configPath string) error {
	c, err := config.Load(configPath)
	if err != nil {
		return err
	}
	if err := claimHandOver(c); err != nil {
		return err
	}
	frames := make(chan *frame)
	network, err := Listen(c, func(from ledger.Key, topic peer.Topic, bytes []byte) { frames <- &frame{from, topic, bytes} })
	if err != nil {
		return err
	}
	l := newLiar(c, network, ledger.Incarnation(rand.Uint64()), 2, time.Now()) //nolint:gosec // an incarnation need only be new
	orders, ticks := readOrders(), time.Tick(tickEvery)
	for {
		select {
		case in := <-frames:
			l.turn(time.Now(), in)
		case <-ticks:
			l.turn(time.Now(), nil)
		case o, more := <-orders:
			l.orders = o
			if !more {
				return nil
			}
			if err := json.NewEncoder(os.Stdout).Encode(o); err != nil {
				return err
			}
		}
	}
}

func readOrders() <-chan Orders {
	orders := make(chan Orders)
	go func() {
		defer close(orders)
		for input := json.NewDecoder(os.Stdin); ; {
			var o Orders
			if input.Decode(&o) != nil {
				return
			}
			orders <- o
		}
	}()
	return orders
}
