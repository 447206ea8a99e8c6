// Package setup makes the folders that a cluster runs from: the consortium's,
// and one for each node and each client.
//
// Private keys stay in the folders where they are made. Only a request travels to
// the consortium, and only the files of one issued folder travel back.
//
// Usually a [Description] says who is to be enrolled. A [Registrar] invites each member, and a [Joiner]
// makes the key and that exchange. A registrar that stays off the network has the files carried by hand.
package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/volume"
	"example.com/kestrel/ledger"
)

// The files of a node's or a client's folder.
const (
	RequestFile = "request.json"
	ConfigFile  = "node.toml"
	ProfileFile = "profile.toml"
	GenesisFile = "genesis.json"

	keyFile         = "key.pem"
	rootFile        = "root.pem"
	certificateFile = "certificate.pem"
	charterFile     = ProfileFile + ".charter"
	enrolmentFile   = "enrolment.json"
)

// ErrInput marks errors that are cured by asking for something else.
var ErrInput = errors.New("bad input")

type inputError struct{ error }

// Is leaves out a signer's failure, which is no fault of the request that met it.
func (e inputError) Is(target error) bool {
	return target == ErrInput && !errors.Is(e.error, enrol.ErrSigner)
}

func inputf(format string, args ...any) error { return inputError{fmt.Errorf(format, args...)} }

// InitNode makes a node's key, data folder, configuration file and request.
func InitNode(dir, name string, settings *config.File) error {
	return initNode(volume.Kernel, dir, name, settings)
}

func initNode(sys volume.Sys, dir, name string, settings *config.File) error {
	dataDir := config.Resolve(dir, settings.DataDir)
	if config.Inside(dataDir, dir) {
		return inputf("the data folder %s would hold the node's key: give the data a folder of its own", dataDir)
	}
	if err := settings.Check(); err != nil {
		return inputError{err}
	}
	if err := sys.Doubt(settings.EncryptedVolume, settings.Folders(dir)...); err != nil && settings.EncryptedVolume == volume.Required {
		return inputError{err}
	}
	key := enrol.NewKey()
	incarnation, made := begunWith(dir, dataDir)
	twin := enrol.NewP256Key()
	request, err := enrol.NewRequest(name, key, twin,
		&enrol.NodeRequest{Incarnation: incarnation, PeerAddress: settings.Peer.Advertise, ClientAddress: settings.Client.Advertise})
	if err != nil {
		return inputError{err}
	}
	if err := refuseToOverwrite(filepath.Join(dir, keyFile)); err != nil {
		return err
	}
	// The incarnation is on the disk before any request names it.
	mark := file{begunFile(incarnation), nil, public}
	if err := writeFiles(dir, mark); err != nil {
		return err
	}
	if !made {
		if err := blockstore.Create(dataDir, safety.NewHardState(incarnation)); err != nil {
			return errors.Join(err, os.Remove(filepath.Join(dir, mark.name)))
		}
	}
	err = writeFiles(dir,
		file{keyFile, enrol.EncodeKey(key), secret},
		file{enrol.P256KeyFile, enrol.EncodeKey(twin), secret},
		file{ConfigFile, settings.Encode(), public},
		jsonFile(RequestFile, request))
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(dir, mark.name))
}

// begunFile is in a node's folder while InitNode is at work. It tells that attempt's data folder from another node's.
func begunFile(incarnation ledger.Incarnation) string {
	return fmt.Sprintf(".begun-%016x", uint64(incarnation))
}

// begunWith returns the incarnation in the data folder of an attempt that was cut short, or else a new one.
func begunWith(dir, dataDir string) (_ ledger.Incarnation, made bool) {
	hardState, _ := blockstore.HardState(dataDir) // Create reports what is wrong with the folder
	incarnation, unused := safety.Disk{HardState: hardState}.Unused()
	if _, err := os.Stat(filepath.Join(dir, begunFile(incarnation))); unused && err == nil {
		return incarnation, true
	}
	return enrol.NewIncarnation(), false
}

// InitClient makes the key and request of a hospital's system or operator.
func InitClient(dir, name string) error {
	key := enrol.NewKey()
	twin := enrol.NewP256Key()
	request, err := enrol.NewRequest(name, key, twin, nil)
	if err != nil {
		return inputError{err}
	}
	if err := refuseToOverwrite(filepath.Join(dir, keyFile)); err != nil {
		return err
	}
	return writeFiles(dir,
		file{keyFile, enrol.EncodeKey(key), secret},
		file{enrol.P256KeyFile, enrol.EncodeKey(twin), secret},
		jsonFile(RequestFile, request))
}

// finishInit completes a folder in which InitNode or InitClient was killed after it had written the key. A client has no settings.
func finishInit(dir, name string, settings *config.File) error {
	key, err := enrol.ReadKey(filepath.Join(dir, keyFile))
	if err != nil {
		return err
	}
	var files []file
	twin, err := enrol.ReadP256Key(filepath.Join(dir, enrol.P256KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		twin = enrol.NewP256Key()
		files = append(files, file{enrol.P256KeyFile, enrol.EncodeKey(twin), secret})
	} else if err != nil {
		return err
	}
	var node *enrol.NodeRequest
	if settings != nil {
		dataDir := config.Resolve(dir, settings.DataDir)
		hardState, err := blockstore.HardState(dataDir)
		if err != nil {
			return err
		}
		incarnation, unused := safety.Disk{HardState: hardState}.Unused()
		if !unused {
			return inputf("%s has a key and no request, and %s is not the new data folder that was made with that key: choose another folder", dir, dataDir)
		}
		node = &enrol.NodeRequest{Incarnation: incarnation, PeerAddress: settings.Peer.Advertise, ClientAddress: settings.Client.Advertise}
		files = append(files, file{ConfigFile, settings.Encode(), public})
	}
	request, err := enrol.NewRequest(name, key, twin, node)
	if err != nil {
		return inputError{err}
	}
	return writeFiles(dir, append(files, jsonFile(RequestFile, request))...)
}

// ReadRequest reads and checks a request.
func ReadRequest(path string) (*enrol.Request, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	request, err := enrol.ParseRequest(data)
	if err != nil {
		return nil, inputf("%s: %w", path, err)
	}
	return request, nil
}

func refuseToOverwrite(keyPath string) error {
	_, err := os.Lstat(keyPath)
	switch {
	case err == nil:
		return inputf("%s already exists, and a key is never overwritten: choose another folder", keyPath)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return err
	}
}
