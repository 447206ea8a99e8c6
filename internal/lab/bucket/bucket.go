// Package bucket runs an S3 server for the lab. It keeps its objects in memory, up to a bound,
// in a process of its own, so that gigabytes of them do not change the load generator's timing.
// It checks no signatures. A program that uses it must call [Divert] before anything else.
package bucket

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/node/config"
)

const (
	// maxBytes is over three minutes of the peak. Later uploads are refused.
	maxBytes = 24 << 30

	name     = "kestrel"
	argument = "serve-bucket"
	// gcPercent is low because nearly all of the heap is objects that stay.
	gcPercent = 15
)

// A Server is a running S3 server with one bucket. It ends with this process, however that ends.
type Server struct {
	Address string

	cmd   *exec.Cmd
	stdin io.Closer
}

// Start starts a server on a free port of the given host. It waits for the delay before each request, as a far store would seem to.
// Unless linkBytes is 0, it moves that many bytes a second, in and out together.
func Start(host string, delay time.Duration, linkBytes float64) (*Server, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(host)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	s := &Server{Address: listener.Addr().String(), cmd: exec.Command(self, argument, delay.String(), fmt.Sprint(linkBytes))}
	s.cmd.ExtraFiles, s.cmd.Stderr, s.cmd.SysProcAttr = []*os.File{socket}, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if s.stdin, err = s.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	return s, s.cmd.Start()
}

// URL returns a node's archive setting, given the address at which the node reaches the server.
func URL(address string) string { return "s3://" + name + "/log?region=lab&endpoint=http://" + address }

// Configure gives a node one store for each URL, all of which must have every entry.
func Configure(f *config.File, urls ...string) {
	f.History.Archive, f.History.Copies, f.History.Discard = urls[0], len(urls), false
	f.History.Stores = map[string]string{}
	for i, url := range urls[1:] {
		f.History.Stores[fmt.Sprint("store-", i+2)] = url
	}
}

// Environment returns the keys that a node needs. They keep any real ones from being used.
func Environment() []string {
	return []string{"AWS_ACCESS_KEY_ID=lab", "AWS_SECRET_ACCESS_KEY=lab", "AWS_SESSION_TOKEN="}
}

// Stop ends the server, and reports whether it had failed.
func (s *Server) Stop() error {
	if err := errors.Join(s.stdin.Close(), s.cmd.Wait()); err != nil {
		return fmt.Errorf("the S3 server: %w", err)
	}
	return nil
}

// Divert serves until standard input closes and then exits, if this process was started as the server.
func Divert() {
	if len(os.Args) != 4 || os.Args[1] != argument {
		return
	}
	delay, err := time.ParseDuration(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	linkBytes, err := strconv.ParseFloat(os.Args[3], 64)
	if err != nil {
		log.Fatal(err)
	}
	const firstExtraFile = 3
	listener, err := net.FileListener(os.NewFile(firstExtraFile, "listener"))
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(serve(capped(listener, linkBytes), 0, delay)) }()
	_, _ = io.Copy(io.Discard, os.Stdin) // an error also means that the parent has gone
	os.Exit(0)
}

// Serve runs the server in this process. If expire is not 0, outlines and bodies are deleted at that age, and their total is not bounded.
func Serve(listener net.Listener, expire time.Duration) error { return serve(listener, expire, 0) }

func serve(listener net.Listener, expire, delay time.Duration) error {
	debug.SetGCPercent(gcPercent)
	backend := &store{Backend: s3mem.New()}
	if err := backend.CreateBucket(name); err != nil {
		return err
	}
	handler := gofakes3.New(backend).Server()
	if expire == 0 {
		handler = bounded(handler, maxBytes)
	} else {
		handler = expiring(handler, backend, expire)
	}
	// Every node that is killed in a download would make the server log a line.
	return (&http.Server{Handler: counted(delayed(handler, delay)), ErrorLog: log.New(io.Discard, "", 0)}).Serve(listener)
}

func delayed(next http.Handler, delay time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(delay)
		next.ServeHTTP(w, r)
	})
}

// expiring deletes each of the large objects some time after it was uploaded.
func expiring(next http.Handler, backend gofakes3.Backend, after time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r)
		object := strings.TrimPrefix(r.URL.Path, "/"+name+"/")
		if r.Method == http.MethodPut && (strings.Contains(object, "/bodies/") || strings.Contains(object, "/outlines/")) {
			time.AfterFunc(after, func() { _, _ = backend.DeleteObject(name, object) }) // it may have been put twice
		}
	})
}

// bounded refuses uploads once they come to more than limit bytes in all.
func bounded(next http.Handler, limit int64) http.Handler {
	var uploaded atomic.Int64
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && uploaded.Add(max(0, r.ContentLength)) > limit {
			http.Error(w, "the lab's bucket is full", http.StatusInsufficientStorage)
			return
		}
		next.ServeHTTP(w, r)
	})
}
