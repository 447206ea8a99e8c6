package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"
)

// An otherGroup has one writer for each of the ways in that are not the Go client. Each needs its hospital's replica.
type otherGroup struct {
	JSON, HL7, Python bool
}

// A letter is an append by one of those ways.
type letter struct {
	Promise int // of its way
	Item    item
	Again   int64 // the position that a resend got after the first answer, plus one
}

// letterPatients is how many patients the letters are about. They come after the planned writers'.
const letterPatients = 50

// pythonVariable names the folder of the project's Python package.
const pythonVariable = "OUTSIDE_PYTHON"

func (d *driver) startOthers() {
	g := d.Scenario.Others
	for n, way := range []struct {
		on  bool
		run func(hospital int)
	}{{g.JSON, d.useJSON}, {g.HL7, d.useHL7}, {g.Python, d.usePython}} {
		if hospital := n % max(1, d.Scenario.Replicas); way.on && siteOf(hospital) == d.Site {
			d.write(func() {
				<-d.started
				way.run(hospital)
			})
		}
	}
}

var errRefused = errors.New("it was refused for good")

// post sends a letter every 50 ms or so, each until it has an answer, and one in ten once more after that.
func (d *driver) post(promise, hospital int, compose func(*item) *entry, send func(*entry) (int64, error)) (last uint64) {
	random, who := d.Scenario.stream(fmt.Sprint("letters ", promise)), fmt.Sprint("the writer of promise ", promise)
	for n := uint32(1); sleepUntil(d.ctx, now()+50e6) && d.loading(); n++ {
		l := letter{Promise: promise, Item: item{Scheduled: now(), Sent: now(), Writer: uint32(firstOther + promise), Number: n, Size: 600, Hospital: uint8(hospital)}}
		l.Item.Patient = uint16(patients + random.below(letterPatients))
		e := compose(&l.Item)
		l.Item.Digest = e.digest()
		for again := random.below(10) == 0; d.ctx.Err() == nil && l.Again == 0 && (again || l.Item.Acked == 0); {
			if position, err := send(e); errors.Is(err, errRefused) {
				d.breach(promise, "a valid append at %.1f s: %v", seconds(now()), err)
				return last
			} else if err != nil {
				d.note(who, err)
				time.Sleep(100 * time.Millisecond)
			} else if l.Item.Acked == 0 {
				l.Item.Acked, l.Item.Position, last = now(), position, l.Item.Digest
			} else {
				l.Again = position + 1
			}
		}
		d.keep(func(r *report) { r.Letters = append(r.Letters, l) })
	}
	return last
}

// webClient calls nodes with the key in a profile's folder.
func webClient(dir string) *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(get(os.ReadFile(filepath.Join(dir, "root.pem"))))
	own := get(tls.LoadX509KeyPair(filepath.Join(dir, "certificate.pem"), filepath.Join(dir, "key.pem")))
	return &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}}}
}

// useJSON appends as curl would, and makes a fresh read after every other answer.
func (d *driver) useJSON(hospital int) {
	web, turn := webClient(filepath.Dir(d.profilePath(hospital))), 0
	call := func(name string, request map[string]any, response any) error {
		nodes := d.known().Own[hospital]
		if len(nodes) == 0 {
			return errors.New("its hospital has no node")
		}
		answer, err := web.Post("https://"+nodes[turn%len(nodes)]+"/kestrel.v1.Log/"+name, "application/json", bytes.NewReader(get(json.Marshal(request))))
		if err != nil {
			turn++
			return err
		}
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		if turn++; answer.StatusCode == http.StatusTooManyRequests || answer.StatusCode >= 500 {
			return fmt.Errorf("%s: %s", answer.Status, body)
		} else if answer.StatusCode != http.StatusOK {
			return fmt.Errorf("%w: %s: %s", errRefused, answer.Status, body)
		}
		turn--
		return errors.Join(err, json.Unmarshal(body, response))
	}
	links := map[uint64]string{} // to give with each sequence number
	d.post(58, hospital, func(it *item) *entry { return it.entry("json@0", 0) }, func(e *entry) (int64, error) {
		var answer struct {
			Position int64 `json:",string"`
			End      int64 `json:",string"`
			Link     string
		}
		if r := (read{Group: "json", Fresh: true, Pinned: true, Began: now()}); e.Sequence%2 == 0 {
			r.OK = call("ReadPage", map[string]any{"last": 1, "fresh": true}, &answer) == nil
			r.Ended, r.End = now(), answer.End
			d.keep(func(all *report) { all.Reads = append(all.Reads, r) })
		}
		err := call("Append", map[string]any{"writer": e.Writer, "sequence": e.Sequence, "link": links[e.Sequence], "key": e.Key, "payload": e.Payload}, &answer)
		if err == nil {
			links[e.Sequence+1] = answer.Link
		}
		return answer.Position, err
	})
}

//go:embed writer.py
var pythonWriter string

// usePython appends through the project's Python package, if that can be imported.
func (d *driver) usePython(hospital int) {
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		cmd := exec.Command(python, "-B", "-u", "-c", pythonWriter, d.profilePath(hospital))
		cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH="+os.Getenv(pythonVariable)), appendTo(filepath.Join(d.Dir, "logs", "python.log"))
		in, out := json.NewEncoder(get(cmd.StdinPipe())), bufio.NewScanner(get(cmd.StdoutPipe()))
		if cmd.Err != nil {
			continue
		}
		spawn(cmd, nil, nil)
		defer cmd.Process.Kill()
		go func() {
			<-d.ctx.Done()
			cmd.Process.Kill()
		}()
		if !out.Scan() { // it says when it has imported the package
			continue
		}
		d.post(57, hospital, func(it *item) *entry { return it.entry("python@0", 0) }, func(e *entry) (int64, error) {
			if in.Encode(e); !out.Scan() && d.ctx.Err() == nil {
				return 0, fmt.Errorf("%w: see python.log", errRefused)
			}
			return strconv.ParseInt(out.Text(), 10, 64)
		})
		return
	}
}

func isHL7(payload []byte) bool { return bytes.HasPrefix(payload, []byte("MSH|")) }

func writeFrame(to net.Conn, message []byte) { fmt.Fprintf(to, "\x0b%s\x1c\r", message) }

func readFrame(from *bufio.Reader) ([]byte, error) {
	frame, err := from.ReadBytes(0x1c)
	return bytes.Trim(frame, "\x0b\x1c"), errors.Join(err, second(from.ReadByte()))
}

func second[T any](_ T, err error) error { return err }

var (
	accepted = regexp.MustCompile(`(?s)\rMSA\|AA\|.*\rZKR\|(\d+)`)
	document = regexp.MustCompile(`^MSH\|[^\r]*\|MDM\^T02[^|]*\|([^|]+)\|(?s:.*)"resourceType"`)
	mistaken = regexp.MustCompile(`\rMSA\|AE\|`)
	fields   = regexp.MustCompile(`^(MSH[^\r]*\|)([^|\r]+)(\|P\|2.5\rPID\|1\|\|([^\r]+)\rRXE\|\|[^|]*\|(\d+)\|(?s:.*))$`)
)

// useHL7 sends messages through one bridge, and has another deliver them. Each is killed every few seconds while the load lasts.
func (d *driver) useHL7(hospital int) {
	const bridge = "127.0.0.1:2575"
	listener := get(net.Listen("tcp", "127.0.0.1:2576"))
	defer listener.Close()
	d.keepBridge(hospital, "mllp", "--listen", bridge, "--any-authority")
	d.keepBridge(hospital, "mllp", "--deliver", listener.Addr().String(), "--cursor", filepath.Join(d.Dir, "keys", "cursor"))
	var delivered []uint64
	var latest atomic.Uint64
	go func() {
		ids, taken := map[uint64]string{}, map[string]bool{}
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			for in := bufio.NewReader(c); ; {
				message, err := readFrame(in)
				if err != nil {
					break
				}
				if found := document.FindSubmatch(message); found != nil { // of a FHIR resource, which is none of the log's messages
					writeFrame(c, []byte("MSH|^~\\&\rMSA|AA|"+string(found[1])+"\r"))
					continue
				}
				e, id := entry{Origin: hospitalName(hospital), System: systemName(hospital), Payload: message}, ""
				if found := fields.FindSubmatch(message); found != nil {
					// The bridge gives each entry a control id of its own. With the sender's put back, every byte must be as it was sent.
					id, e.Key, e.Payload = string(found[2]), string(found[4]), fmt.Appendf(nil, "%sm%s%s", found[1], found[5], found[3])
				}
				// The guide's listener ignores a repeated id, so each id must stand for one message, and each message keep its id.
				if _, known := ids[e.digest()]; !known && !taken[id] {
					ids[e.digest()], taken[id] = id, true
				} else if ids[e.digest()] != id {
					d.breach(56, "the control id %q is another message's, or this message came before with another", id)
				}
				d.keep(func(*report) { delivered = append(delivered, e.digest()) })
				latest.Store(e.digest())
				writeFrame(c, []byte("MSH|^~\\&|PHARMACY|SOUTH|CPOE|NORTH|20270104120000||ACK|a|P|2.5\rMSA|AA|"+id+"\r"))
			}
			c.Close()
		}
	}()
	last := d.post(55, hospital, func(it *item) *entry {
		e := it.entry("", 0)
		e.Payload = fmt.Appendf(nil, "MSH|^~\\&|CPOE|NORTH|PHARMACY|SOUTH|20270104120000||RDE^O11|m%d|P|2.5\rPID|1||%s\rRXE||%s|%d||mg\r", it.Number, e.Key, secret, it.Number)
		return e
	}, func(e *entry) (int64, error) {
		c, err := net.Dial("tcp", bridge)
		if err != nil {
			return 0, err
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(15 * time.Second))
		writeFrame(c, e.Payload)
		answer, err := readFrame(bufio.NewReader(c))
		if found := accepted.FindSubmatch(answer); found != nil && err == nil {
			return strconv.ParseInt(string(found[1]), 10, 64)
		} else if mistaken.Match(answer) {
			err = errRefused
		}
		return 0, errors.Join(err, fmt.Errorf("%q", answer))
	})
	for latest.Load() != last && sleepUntil(d.ctx, now()+50e6) {
	}
	d.keep(func(r *report) { r.Delivered = append(r.Delivered, delivered) })
}

func (d *driver) keepBridge(hospital int, protocol string, flags ...string) {
	random, log := d.Scenario.stream(flags[0]), appendTo(filepath.Join(d.Dir, "logs", "bridges.log"))
	d.running.Go(func() {
		for sleepUntil(d.ctx, now()+100e6) {
			cmd := exec.Command(d.Binary, append([]string{"bridge", protocol, "--profile", d.profilePath(hospital)}, flags...)...)
			cmd.Stdout, cmd.Stderr = log, log
			exited := spawn(cmd, nil, nil)
			for alive, end := true, now()+ns(4+8*random.float()); alive && (now() < end || !d.loading()); {
				select {
				case <-exited:
					alive = false
				default:
					alive = sleepUntil(d.ctx, now()+20e6)
				}
			}
			cmd.Process.Kill()
			<-exited
		}
	})
}
