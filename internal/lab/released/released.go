// Package released unpacks a stopped dev cluster that an earlier release has stored, for a test to start with this one.
package released

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/setup"
)

// Unpack gives the cluster in a tar file a new folder, free ports and fresh certificates. It touches nothing that a node or a client has stored.
func Unpack(ctx context.Context, file, dir string) error {
	if err := exec.CommandContext(ctx, "tar", "-xzf", file, "-C", dir).Run(); err != nil {
		return err
	}
	if err := moveTo(dir); err != nil {
		return err
	}
	cluster, err := dev.Open(dir)
	if err != nil {
		return err
	}
	nodes, err := cluster.Nodes()
	for _, n := range nodes {
		err = errors.Join(err, renew(cluster.Consortium(), filepath.Dir(n.Config)))
	}
	return errors.Join(err, renew(cluster.Consortium(), dir), cluster.WriteSeeds())
}

// storedAddress matches those of a stored cluster, whose ports are below any dev cluster's.
var storedAddress = regexp.MustCompile(`127\.0\.0\.1:7\d\d\b`)

func moveTo(dir string) error {
	moved := map[string][]byte{}
	return filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if path == filepath.Join(dir, "consortium") {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(path) != ".toml" && file.Name() != setup.RequestFile && file.Name() != "dev.json" {
			return err
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, old := range storedAddress.FindAll(text, -1) {
			if moved[string(old)] != nil {
				continue
			}
			free, err := dev.ReserveAddresses(dir, 1)
			if err != nil {
				return err
			}
			moved[string(old)] = []byte(free[0])
		}
		text = storedAddress.ReplaceAllFunc(text, func(old []byte) []byte { return moved[string(old)] })
		return os.WriteFile(path, bytes.ReplaceAll(text, []byte("file://FOLDER"), []byte("file://"+dir)), 0o600)
	})
}

// renew enrols again the holder of a folder, or the test would expire with its certificate.
func renew(registrar *setup.Consortium, folder string) error {
	var moved enrol.Request // whose signature is for its old addresses
	text, err := os.ReadFile(filepath.Join(folder, setup.RequestFile))
	key, keyErr := enrol.ReadKey(filepath.Join(folder, "key.pem"))
	twin, twinErr := enrol.ReadP256Key(filepath.Join(folder, "p256-key.pem"))
	certificate, certificateErr := enrol.ReadCertificate(filepath.Join(folder, "certificate.pem"))
	if err := errors.Join(err, keyErr, twinErr, certificateErr, json.Unmarshal(text, &moved)); err != nil {
		return err
	}
	request, err := enrol.NewRequest(moved.Name, key, twin, moved.Node)
	id, idErr := enrol.IdentityOf(certificate)
	if err := errors.Join(err, idErr); err != nil {
		return err
	}
	if err := registrar.Enrol(request, id.Hospital, id.Rights()); err != nil {
		return err
	}
	return setup.Deliver(registrar.Issued(id.Name), folder)
}
