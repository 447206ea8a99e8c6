package rehearsal

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	usagePrefix = "usage-"
	seatRole    = "acceptor or spare"
	// A node's processor time is sampled this often, because a leaver is killed without warning.
	sampleEvery = 250 * time.Millisecond
	// ticksPerSecond is the unit of /proc/stat.
	ticksPerSecond = 100
	profileSeconds = 8
)

// A Usage is what one machine used during the load, or the mean of a role's machines. It is all zeros where there is no /proc.
type Usage struct {
	Role     string `json:"role"`
	Machines int    `json:"machines"`

	NodeCores   float64 `json:"node_cores"`   // Kestrel's nodes
	LabCores    float64 `json:"lab_cores"`    // the load and its checker, or the bucket
	BusyCores   float64 `json:"busy_cores"`   // the whole machine
	StolenCores float64 `json:"stolen_cores"` // by the host's other tenants
	InMBPerS    float64 `json:"in_mb_per_s"`
	OutMBPerS   float64 `json:"out_mb_per_s"`
}

func (u *Usage) figures() []*float64 {
	return []*float64{&u.NodeCores, &u.LabCores, &u.BusyCores, &u.StolenCores, &u.InMBPerS, &u.OutMBPerS}
}

// role names a machine by the first role that it plays.
func (m *Machine) role() string {
	for _, machine := range m.Seats {
		if hostOf(machine) == m.Host {
			return seatRole
		}
	}
	for i, machine := range m.Hospitals {
		switch {
		case hostOf(machine) != m.Host:
		case i == 0:
			return "busiest hospital"
		case i == len(m.Hospitals)/2 && m.Scoped:
			return "median hospital"
		default:
			return "other hospital"
		}
	}
	if len(m.bucketPorts()) > 0 {
		return "archive"
	} else if hostOf(m.Desk) == m.Host {
		return "desk"
	}
	return "replica"
}

// measure saves what the machine uses from the load's start to its end.
func (m *Machine) measure(ctx context.Context) error {
	m.sleepUntil(ctx, 0)
	nodes := map[int]time.Duration{}
	began, before := time.Now(), m.totals(nodes)
	after := before
	for at := sampleEvery; at <= m.Duration && ctx.Err() == nil; at += sampleEvery {
		m.sleepUntil(ctx, at)
		after = m.totals(nodes)
	}
	for i, total := range after.figures() {
		*total = (*total - *before.figures()[i]) / time.Since(began).Seconds()
	}
	return m.save(usagePrefix+m.Host, &after)
}

// recordTheft saves the machine's stolen time for each second of the load.
func (m *Machine) recordTheft(ctx context.Context) error {
	t := Theft{Host: m.Host, FromS: max(0, int(math.Ceil(time.Since(m.Start).Seconds())))}
	m.sleepUntil(ctx, time.Duration(t.FromS)*time.Second)
	before := readProcessors()
	t.Cores = before.cores
	for at := time.Duration(t.FromS+1) * time.Second; at <= m.Duration; at += time.Second {
		if m.sleepUntil(ctx, at); ctx.Err() != nil {
			break
		}
		now := readProcessors()
		t.StolenMS = append(t.StolenMS, int(math.Round(1000*(now.stolen-before.stolen))))
		before = now
	}
	return m.save(theftPrefix+m.Host, &t)
}

// processors is how the machine's processors have spent their time so far, in seconds. It is all zeros where there is no /proc.
type processors struct {
	cores        int
	busy, stolen float64
	interrupts   float64 // part of busy
}

func readProcessors() (p processors) {
	const user, nice, system, irq, softIRQ, steal = 0, 1, 2, 5, 6, 7
	for _, row := range table("/proc/stat") {
		if ticks := row.numbers; row.name == "cpu" && len(ticks) > steal {
			p.busy = (ticks[user] + ticks[nice] + ticks[system] + ticks[irq] + ticks[softIRQ]) / ticksPerSecond
			p.interrupts = (ticks[irq] + ticks[softIRQ]) / ticksPerSecond
			p.stolen = ticks[steal] / ticksPerSecond
		} else if strings.HasPrefix(row.name, "cpu") {
			p.cores++
		}
	}
	return p
}

// totals returns a usage in seconds and megabytes so far. A node that has ended counts as it was last seen.
func (m *Machine) totals(nodes map[int]time.Duration) Usage {
	u := Usage{Role: m.role(), Machines: 1}
	for pid := range m.pids.Range {
		if used, ok := scratch.CPUOf(pid.(int)); ok {
			nodes[pid.(int)] = used
		}
	}
	for _, used := range nodes {
		u.NodeCores += used.Seconds()
	}
	own, _ := scratch.CPUOf(os.Getpid())
	u.LabCores = own.Seconds()

	spent := readProcessors()
	u.BusyCores, u.StolenCores = spent.busy, spent.stolen

	// A tunnel's bytes also pass the interface beneath it, so only the busiest interface counts.
	const received, sent = 0, 8
	for _, row := range table("/proc/net/dev") {
		if row.name != "lo:" && len(row.numbers) > sent {
			u.InMBPerS = max(u.InMBPerS, row.numbers[received]/1e6)
			u.OutMBPerS = max(u.OutMBPerS, row.numbers[sent]/1e6)
		}
	}
	return u
}

type row struct {
	name    string
	numbers []float64
}

// table reads a file whose lines are a name and some numbers. Whatever is no number counts as 0.
func table(path string) (rows []row) {
	data, _ := os.ReadFile(path)
	for line := range strings.Lines(string(data)) {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		r := row{name: fields[0]}
		for _, field := range fields[1:] {
			number, _ := strconv.ParseFloat(field, 64)
			r.numbers = append(r.numbers, number)
		}
		rows = append(rows, r)
	}
	return rows
}

// byRole returns the mean of each role's machines.
func byRole(machines []*Usage) map[string]*Usage {
	roles := map[string]*Usage{}
	for _, u := range machines {
		if roles[u.Role] == nil {
			roles[u.Role] = &Usage{Role: u.Role}
		}
		role := roles[u.Role]
		role.Machines++
		for i, mean := range role.figures() {
			*mean += (*u.figures()[i] - *mean) / float64(role.Machines)
		}
	}
	return roles
}

// saveProfile saves a processor profile of a node, from half way through the load.
func (m *Machine) saveProfile(ctx context.Context, n node) error {
	m.sleepUntil(ctx, m.Duration/2)
	if _, err := os.Stat(filepath.Join(m.Data, n.name)); err != nil {
		return nil //nolint:nilerr // it has been replaced, and erased
	}
	operator, err := m.operatorClient()
	if err != nil {
		return err
	}
	data, err := n.get(ctx, operator, fmt.Sprint("/debug/pprof/profile?seconds=", profileSeconds))
	if err != nil {
		return err
	}
	return setup.WriteFile(filepath.Join(m.Out, n.name+".pprof"), data)
}

// saveOwnProfile is saveProfile for the load or the bucket, which take their part of the machine.
func (m *Machine) saveOwnProfile(ctx context.Context) error {
	m.sleepUntil(ctx, m.Duration/2)
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	m.sleepUntil(ctx, m.Duration/2+profileSeconds*time.Second)
	pprof.StopCPUProfile()
	return setup.WriteFile(filepath.Join(m.Out, "lab.pprof"), profile.Bytes())
}

// operatorClient can reach a node's metrics and profiles.
func (m *Machine) operatorClient() (*http.Client, error) {
	dir := filepath.Join(m.Dir, operator)
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "certificate.pem"), filepath.Join(dir, "key.pem"))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true} //nolint:gosec // the node is on this machine
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config}}, nil
}
