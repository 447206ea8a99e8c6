package setup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

const (
	maxReplyBytes = 1 << 20
	// joinPollInterval is how often a member asks whether the log has begun. People are waiting, and not programs.
	joinPollInterval = time.Second
)

// ErrNoRegistrar marks a failure to reach the registrar. Joining again goes on with the same key.
var ErrNoRegistrar = errors.New("the registrar does not answer")

var errWrongRegistrar = inputf("another key than the registrar's answers at the invitation's address, and was told nothing")

// issuedFiles are all that a registrar may write in a member's folder.
var issuedFiles = []string{
	rootFile, certificateFile, enrol.P256RootFile, enrol.P256CertificateFile, enrolmentFile, logkey.PublicFile, GenesisFile, ProfileFile, charterFile,
}

// A Joiner sets up one member's folder, on the member's own machine.
type Joiner struct {
	Invitation *Invitation
	Dir        string
	DataDir    string                   // a new node's, if not what the invitation says
	OnWait     func(acceptors []string) // is told whom genesis waits for, whenever that changes

	certificate tls.Certificate // shows the registrar that the caller holds the key
}

// Joined says what a member came to be.
type Joined struct {
	Key     ledger.Key
	Genesis *ledger.Genesis
	// NeedsRestart says that a program which runs under the old certificate will not take up the new one.
	NeedsRestart bool
	// NotClosed is why the registrar may not know that the member has joined. The folder is complete in any case.
	NotClosed error
}

// Join makes the member's key, has it enrolled, waits for the log to begin, and saves the issued files.
// In a folder that has the key already, it renews the certificate.
func (j *Joiner) Join(ctx context.Context) (*Joined, error) {
	err := j.checkConsortium()
	if err != nil {
		return nil, err
	}
	request, err := ReadRequest(filepath.Join(j.Dir, RequestFile))
	if errors.Is(err, fs.ErrNotExist) {
		request, err = j.makeKey()
	}
	if err != nil {
		return nil, err
	}
	key, err := enrol.ReadKey(filepath.Join(j.Dir, keyFile))
	if err != nil {
		return nil, err
	}
	j.certificate, err = selfSigned(key)
	if err != nil {
		return nil, err
	}
	files, err := j.awaitFiles(ctx, request)
	if err != nil {
		return nil, err
	}
	restart, err := j.checkRenewal(key, files)
	if err != nil {
		return nil, err
	}
	genesis, err := j.save(files)
	if err != nil {
		return nil, err
	}
	_, err = j.call(ctx, http.MethodDelete, nil)
	return &Joined{Key: request.Key, Genesis: genesis, NeedsRestart: restart, NotClosed: err}, nil
}

func (j *Joiner) makeKey() (*enrol.Request, error) {
	settings, err := j.nodeSettings()
	switch {
	case err != nil:
	case j.has(keyFile) && !j.has(certificateFile):
		err = finishInit(j.Dir, j.Invitation.Name, settings)
	case settings == nil:
		err = InitClient(j.Dir, j.Invitation.Name)
	default:
		err = InitNode(j.Dir, j.Invitation.Name, settings)
	}
	if err != nil {
		return nil, err
	}
	return ReadRequest(filepath.Join(j.Dir, RequestFile))
}

func (j *Joiner) has(name string) bool {
	_, err := os.Lstat(filepath.Join(j.Dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// nodeSettings returns nil for a client.
func (j *Joiner) nodeSettings() (settings *config.File, err error) {
	if j.Invitation.NodeConfig != "" {
		if settings, err = config.Parse([]byte(j.Invitation.NodeConfig)); err != nil {
			return nil, inputf("the invitation's settings: %w", err)
		}
		settings.DataDir = cmp.Or(j.DataDir, settings.DataDir)
	}
	return settings, nil
}

func (j *Joiner) awaitFiles(ctx context.Context, request *enrol.Request) (map[string][]byte, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	var waitingFor []string
	for {
		reply, err := j.call(ctx, http.MethodPost, body)
		if err != nil || len(reply.WaitingFor) == 0 {
			return reply.Files, err
		}
		if !slices.Equal(waitingFor, reply.WaitingFor) {
			waitingFor = reply.WaitingFor
			j.OnWait(waitingFor)
		}
		if !await.Sleep(ctx, joinPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// checkConsortium holds an invitation to the genesis that the folder has, since anyone can write an invitation.
// A new folder has nothing to hold it to.
func (j *Joiner) checkConsortium() error {
	genesis, err := j.heldGenesis()
	if genesis == nil {
		return err
	}
	lineage := ledger.NewLineage(genesis)
	held, err := enrol.ReadCertificate(filepath.Join(j.Dir, rootFile))
	if err != nil {
		return err
	}
	_, heldEra, err := enrol.NamedRoot(held, lineage)
	if err != nil {
		return inputf("%s: %w", j.Dir, err)
	}
	offered, err := x509.ParseCertificate(j.Invitation.Root)
	if err != nil {
		return inputf("the invitation's root certificate: %w", err)
	}
	root, era, err := enrol.NamedRoot(offered, lineage)
	switch {
	case err != nil:
		return inputf("%s belongs to another consortium than the invitation, which may be forged: tell the registrar", j.Dir)
	case era < heldEra:
		return inputf("the invitation is from a root key that has been replaced: tell the registrar")
	case !enrol.Endorses(root, j.Invitation.RegistrarKey, j.Invitation.Endorsement):
		return inputf("the invitation is forged, for the root key has not signed for its registrar: tell the true registrar")
	}
	return nil
}

// heldGenesis returns nil if the folder has none yet.
func (j *Joiner) heldGenesis() (*ledger.Genesis, error) {
	genesis, err := config.ReadGenesis(filepath.Join(j.Dir, GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return genesis, err
}

func (j *Joiner) save(issued map[string][]byte) (*ledger.Genesis, error) {
	genesis, err := ledger.ParseGenesis(issued[GenesisFile])
	if err != nil {
		return nil, fmt.Errorf("the registrar's genesis: %w", err)
	}
	held, err := j.heldGenesis()
	if err != nil {
		return nil, err
	}
	if held != nil && held.ID() != genesis.ID() {
		return nil, inputf("the registrar offers log %v, and %s has log %v: genesis never changes, so nothing was saved", genesis.ID(), j.Dir, held.ID())
	}
	if len(issued[ProfileFile]) > 0 && j.has(ProfileFile) {
		if issued[ProfileFile], err = renewProfile(filepath.Join(j.Dir, ProfileFile), issued[ProfileFile]); err != nil {
			return nil, err
		}
	}
	var files []file
	for _, name := range issuedFiles {
		if len(issued[name]) > 0 {
			files = append(files, file{name, issued[name], public})
		}
	}
	return genesis, writeFiles(j.Dir, files...)
}

func (j *Joiner) call(ctx context.Context, method string, body []byte) (joinReply, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+j.Invitation.Registrar+joinPath, bytes.NewReader(body))
	if err != nil {
		return joinReply{}, inputError{err}
	}
	request.SetBasicAuth(j.Invitation.Name, j.Invitation.Secret)
	transport := &http.Transport{DialContext: dial.Func(dial.Service).WithNetwork, TLSClientConfig: j.tlsConfig(), DisableKeepAlives: true}
	caller := &http.Client{Timeout: joinCallTimeout, Transport: transport}
	response, err := caller.Do(request)
	if errors.Is(err, errWrongRegistrar) {
		return joinReply{}, errWrongRegistrar
	}
	if err != nil {
		return joinReply{}, fmt.Errorf("%w: %w", ErrNoRegistrar, err)
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	switch {
	case err != nil:
		return joinReply{}, fmt.Errorf("%w: %w", ErrNoRegistrar, err)
	case response.StatusCode == http.StatusForbidden:
		return joinReply{}, inputf("the registrar refuses: %s", bytes.TrimSpace(text))
	case response.StatusCode != http.StatusOK:
		return joinReply{}, fmt.Errorf("the registrar failed: %s", bytes.TrimSpace(text))
	}
	var reply joinReply
	err = json.Unmarshal(text, &reply)
	return reply, err
}

// tlsConfig accepts only the key that the invitation names.
func (j *Joiner) tlsConfig() *tls.Config {
	registrar := ed25519.PublicKey(j.Invitation.RegistrarKey[:])
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{j.certificate},
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection checks the key, so a host name adds nothing
		VerifyConnection: func(state tls.ConnectionState) error {
			if !registrar.Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongRegistrar
			}
			return nil
		},
	}
}
