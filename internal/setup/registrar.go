package setup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/peer/handshake"
	"example.com/kestrel/ledger"
)

// A member joins with two calls over TLS. Each has its invitation's secret as the password of basic authentication,
// and the member's key in a client certificate, because a request is no secret and can be replayed.
//
//	POST /join    takes a request, and gives a joinReply. It is repeated until the reply has the files.
//	DELETE /join  says that the files are saved, which closes the invitation.
const joinPath = "/join"

const (
	// maxJoinConnections bounds the memory and the files that strangers can take. The oldest connection makes room for a new one.
	maxJoinConnections = 512
	maxRequestBytes    = 16 << 10
	// joinCallTimeout frees a connection whose other end has gone.
	joinCallTimeout = time.Minute
)

// A joinReply has the issued files, or else the first acceptors for which genesis still waits.
type joinReply struct {
	Files      map[string][]byte `json:"files,omitempty"`
	WaitingFor []string          `json:"waiting_for,omitempty"`
}

// A Registrar enrols the members that it has invited, and writes genesis once it has enrolled the first acceptors.
type Registrar struct {
	// Both are called from one goroutine at a time.
	OnEnrol   func(name string, member Member, key ledger.Key)
	OnGenesis func(*ledger.Genesis)

	consortium  *Consortium
	description *Description
	certificate tls.Certificate
	allClosed   chan struct{}

	mu        sync.Mutex
	open      map[string]*Invitation // of those who have yet to join, as this process wrote them
	lapsed    []string               // whose invitations were withdrawn, or expired
	enrolled  map[string]ledger.Key  // by this process, so that a member who is waiting is not enrolled again
	delivered map[string]ledger.Key  // those who were sent their files
}

// A caller holds an open invitation, and a key.
type caller struct {
	name string
	key  ledger.Key
}

// Invite writes an invitation for each of the named members. With no names it invites all who have not joined.
func (c *Consortium) Invite(d *Description, names []string) (*Registrar, error) {
	err := cmp.Or(c.checkDescription(d), c.settleScopes(d))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		_, described := d.Members[name]
		if !described {
			return nil, inputf("the description has no node or client named %q", name)
		}
	}
	if len(names) == 0 {
		names = slices.DeleteFunc(d.names(), c.hasJoined)
	}
	key, err := c.registrarKey()
	if err != nil {
		return nil, err
	}
	certificate, err := selfSigned(key)
	if err != nil {
		return nil, err
	}
	open := map[string]*Invitation{}
	for _, name := range names {
		open[name], err = c.invite(d, name, ledger.KeyOf(key))
		if err != nil {
			return nil, err
		}
	}
	return &Registrar{
		consortium: c, description: d, certificate: certificate,
		allClosed: make(chan struct{}),
		open:      open,
		enrolled:  map[string]ledger.Key{},
		delivered: map[string]ledger.Key{},
	}, nil
}

// checkDescription refuses a description that asks for what enrolment cannot bring about.
func (c *Consortium) checkDescription(d *Description) error {
	genesis, err := c.Genesis()
	switch {
	case err != nil:
		return err
	case genesis == nil && len(d.Acceptors) == 0:
		return inputf(`the log has not begun, so some nodes must have the role "acceptor"`)
	case genesis == nil && len(d.Acceptors) > ledger.MaxGroupSeats:
		return inputf(`at most %d nodes may have the role "acceptor"`, ledger.MaxGroupSeats)
	}
	strangers := c.notEnrolled(d.Acceptors)
	if genesis != nil && len(strangers) > 0 {
		return inputf("the log has begun without %s: give it the role \"spare\", and seat it with `kestrel member replace` or `add`", strangers[0])
	}
	return nil
}

func (c *Consortium) isEnrolled(name string) bool {
	_, err := c.holder(name)
	return err == nil
}

func (c *Consortium) notEnrolled(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), c.isEnrolled)
}

func (c *Consortium) hasJoined(name string) bool {
	_, err := os.Stat(c.InvitationPath(name))
	return errors.Is(err, fs.ErrNotExist) && c.isEnrolled(name)
}

// selfSigned returns a certificate for either end of a call. The other end looks only at the key.
func selfSigned(key ed25519.PrivateKey) (tls.Certificate, error) {
	self, err := enrol.NewAuthority("joining", key)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.Certificate{Certificate: [][]byte{self.Root.Raw}, PrivateKey: key}, nil
}

// Invited returns the names of those who have yet to join.
func (r *Registrar) Invited() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.open))
}

// Serve returns once no invitation is open, so the root key is on the network for no longer.
// The result is nil if everyone has joined. It closes the listener.
func (r *Registrar) Serve(ctx context.Context, listener net.Listener) error {
	if len(r.Invited()) == 0 {
		return listener.Close()
	}
	server := r.newServer()
	defer func() { _ = server.Close() }()
	failed := make(chan error, 1)
	go func() { failed <- server.ServeTLS(handshake.Listener{Listener: listener}, "", "") }()
	poll := time.NewTicker(joinPollInterval)
	defer poll.Stop()
	for {
		select {
		case err := <-failed:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-poll.C:
			r.dropLapsed()
		case <-r.allClosed:
			return r.finish(ctx, server)
		}
	}
}

// newServer takes one call on each connection, so that bounding the connections bounds all that strangers can hold.
func (r *Registrar) newServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+joinPath, r.forInvited(r.enrol))
	mux.HandleFunc("DELETE "+joinPath, r.forInvited(r.closeInvitation))
	connections := handshake.New(maxJoinConnections, func(conn net.Conn) { _ = conn.(*tls.Conn).NetConn().Close() })
	server := &http.Server{
		Handler: mux, ReadTimeout: joinCallTimeout, WriteTimeout: joinCallTimeout, MaxHeaderBytes: maxRequestBytes,
		TLSConfig: &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{r.certificate},
			ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		},
		Protocols: new(http.Protocols),
		ErrorLog:  log.New(io.Discard, "", 0), // a stranger must not be able to fill the screen
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connections.Enter(conn)
			case http.StateClosed:
				connections.Leave(conn)
			default:
			}
		},
	}
	server.Protocols.SetHTTP1(true)
	server.SetKeepAlivesEnabled(false)
	return server
}

func (r *Registrar) finish(ctx context.Context, server *http.Server) error {
	ctx, cancel := context.WithTimeout(ctx, joinCallTimeout)
	defer cancel()
	_ = server.Shutdown(ctx) // lets the last reply leave
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.lapsed) > 0 {
		return inputf("%s did not join before the invitation was withdrawn or expired: run this again for a new one", strings.Join(r.lapsed, ", "))
	}
	return nil
}

// dropLapsed stops waiting for those who can no longer join.
func (r *Registrar) dropLapsed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, invitation := range r.open {
		_, err := os.Stat(r.consortium.InvitationPath(name))
		if invitation.expired() || errors.Is(err, fs.ErrNotExist) {
			r.lapsed = append(r.lapsed, name)
			r.drop(name)
		}
	}
}

func (r *Registrar) drop(name string) {
	delete(r.open, name)
	if len(r.open) == 0 {
		close(r.allClosed)
	}
}

// forInvited runs a call under the lock, if its caller holds an open invitation.
func (r *Registrar) forInvited(call func(from caller, body []byte) (joinReply, error)) http.HandlerFunc {
	locked := func(request *http.Request, body []byte) (joinReply, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		name, password, _ := request.BasicAuth()
		err := r.checkInvitation(name, password)
		if err != nil {
			return joinReply{}, err
		}
		key, ok := request.TLS.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		if !ok {
			return joinReply{}, inputf("the caller's key is not Ed25519")
		}
		return call(caller{name, ledger.Key(key)}, body)
	}
	return func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxRequestBytes))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := locked(request, body)
		switch {
		case errors.Is(err, ErrInput):
			http.Error(w, err.Error(), http.StatusForbidden)
		case err != nil:
			http.Error(w, err.Error(), http.StatusInternalServerError)
		default:
			_ = json.NewEncoder(w).Encode(reply) // a caller that misses it asks again
		}
	}
}

// checkInvitation takes only a secret that this process issued, since another's may be for other rights. It tells a stranger nothing.
// It then reads the file, so that deleting or rewriting the file withdraws the invitation.
func (r *Registrar) checkInvitation(name, password string) error {
	refusal := inputf("the invitation is used, withdrawn or expired: ask the registrar for a new one")
	issued := r.open[name]
	if issued == nil || subtle.ConstantTimeCompare([]byte(password), []byte(issued.Secret)) != 1 {
		return refusal
	}
	onDisk, err := ReadInvitation(r.consortium.InvitationPath(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return refusal
	case err != nil:
		return err
	case onDisk.Secret != issued.Secret || onDisk.expired():
		return refusal
	}
	return nil
}

func (r *Registrar) enrol(from caller, body []byte) (joinReply, error) {
	request, err := enrol.ParseRequest(body)
	if err != nil {
		return joinReply{}, inputError{err}
	}
	if request.Key != from.key {
		return joinReply{}, inputf("the request is for another key than the caller's")
	}
	name := from.name
	member := r.description.Members[name]
	err = cmp.Or(checkRequest(request, name, member), r.checkTwin(request, name))
	if err != nil {
		return joinReply{}, err
	}
	if r.enrolled[name] != request.Key {
		err := r.consortium.Enrol(request, member.Hospital, member.Rights)
		if err != nil {
			return joinReply{}, err
		}
		r.enrolled[name] = request.Key
		r.OnEnrol(name, member, request.Key)
	}
	waitingFor, err := r.beginLog()
	if err != nil || len(waitingFor) > 0 {
		return joinReply{WaitingFor: waitingFor}, err
	}
	files, err := readFolder(r.consortium.Issued(name))
	if err != nil {
		return joinReply{}, err
	}
	r.delivered[name] = from.key
	return joinReply{Files: files}, nil
}

// checkTwin keeps an enrolled key to its first P-256 twin. The holder could otherwise have one more certified at each run.
func (r *Registrar) checkTwin(request *enrol.Request, name string) error {
	earlier, err := r.consortium.holder(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case earlier.Key == request.Key && !bytes.Equal(earlier.request.P256Key, request.P256Key):
		return inputf("%s was enrolled with another P-256 key: a new one must be enrolled by hand", name)
	}
	return nil
}

// checkRequest keeps a member to its own name and addresses, which its certificate will vouch for.
func checkRequest(request *enrol.Request, name string, member Member) error {
	if request.Name != name {
		return inputf("the invitation is for %s, and the key is %s's: join in an empty folder", name, request.Name)
	}
	if request.Node == nil || member.Node == nil { // Enrol refuses a node's rights to a client, and the reverse
		return nil
	}
	peer := member.Node.Peer.Advertise
	client := member.Node.Client.Advertise
	if request.Node.PeerAddress != peer || request.Node.ClientAddress != client {
		return inputf("the description puts %s at %s and %s, and its key was made for %s and %s: correct the description, or set up a new node",
			name, peer, client, request.Node.PeerAddress, request.Node.ClientAddress)
	}
	return nil
}

// beginLog writes genesis, unless there is one or some of the first acceptors are not enrolled yet.
func (r *Registrar) beginLog() (waitingFor []string, _ error) {
	genesis, err := r.consortium.Genesis()
	if err != nil || genesis != nil {
		return nil, err
	}
	waitingFor = r.consortium.notEnrolled(r.description.Acceptors)
	if len(waitingFor) > 0 {
		return waitingFor, nil
	}
	genesis, err = r.consortium.WriteGenesis(Founders{Acceptors: r.description.Acceptors})
	if err != nil {
		return nil, fmt.Errorf("writing genesis: %w", err)
	}
	r.OnGenesis(genesis)
	return nil, nil
}

func (r *Registrar) closeInvitation(from caller, _ []byte) (joinReply, error) {
	key, delivered := r.delivered[from.name]
	if !delivered || key != from.key {
		return joinReply{}, inputf("this key has not been sent the files of %s: join again", from.name)
	}
	err := os.Remove(r.consortium.InvitationPath(from.name))
	if err != nil {
		return joinReply{}, err
	}
	r.drop(from.name)
	return joinReply{}, nil
}
