package config

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func sample() *File {
	f := Defaults()
	f.Peer.Listen, f.Peer.Advertise = ":7401", "log1.example:7401"
	f.Client.Listen, f.Client.Advertise = ":7400", "log1.example:7400"
	return f
}

func TestEverySettingSurvivesTheFile(t *testing.T) {
	f := sample()
	f.Genesis, f.Root, f.Certificate, f.Key, f.Enrolment, f.DataDir = "g", "r", "c", "k", "e", "/odd \"name\"\\\n"
	f.Replica, f.ReplaceAfter = true, 0
	f.Link.ShortTimers = true
	f.Peer.Seeds, f.Metrics.Listen = []string{"a:1", "[::1]:2"}, "127.0.0.1:7402"
	f.History.RetainBytes, f.History.RetainAge = 3<<30+1, Age(72*time.Hour)
	f.History.Archive, f.History.Discard = "s3://bucket/log", true
	f.History.DeletableArchive = new(false)
	f.Limits.NodeMessages = 7
	f.Limits.NodeFetchBytes = 1 << 20
	if got, err := Parse(f.Encode()); err != nil || !reflect.DeepEqual(got, f) {
		t.Errorf("read back %+v, %v\nwant %+v", got, err, f)
	}
}

func TestAMistakeIsNamedWithItsCure(t *testing.T) {
	for _, c := range []struct{ old, mistake, says string }{
		{`replica =`, `replicas =`, "no setting replicas"},
		{`advertise = "log1.example:7401"`, `advertise = "0.0.0.0:7401"`, "peer.advertise: the address \"0.0.0.0:7401\" cannot be dialled"},
		{`advertise = "log1.example:7400"`, ``, "client.advertise: the address \"\" is not HOST:PORT"},
		{`":7400"`, `":7401"`, "a port of its own"},
		{`":7401"`, `"7401"`, "peer.listen"},
		{`seeds = []`, `seeds = ["log2"]`, "peer.seeds"},
		{`listen = ""`, `listen = ":7402"`, "not on loopback"},
		{`"5m0s"`, `300`, "give a unit"},
		{`retain_age = "0s"`, `retain_age = "30 days"`, "as in 30d"},
		{`retain_bytes = "0"`, `retain_bytes = "lots"`, "such as 256MiB"},
		{`archive = ""`, `archive = "/mnt/archive"`, "file:///PATH"},
		{`archive = ""`, `archive = "s3://orders/log?regoin=north"`, `no setting "regoin"`},
		{`"280MiB"`, `"2.5Gb"`, "capital B"},
		{`"280MiB"`, `"2.5G"`, "capital B"},
		{`"280MiB"`, `"300mb"`, "capital B"},
		{`retain_bytes = "0"`, `retain_bytes = "4Tb"`, "in bits"},
		{`retain_entries = 20000000000`, `retain_entries = -1`, "retain_entries"},
		{`listen = ""`, `listen = "127.0.0.1:7400"`, "a port of its own"},
		{`":7400"`, `"10.0.0.1:7401"`, "a port of its own"},
		{`discard = false`, `discard = true`, "set retain_bytes"},
	} {
		_, err := Parse([]byte(strings.Replace(string(sample().Encode()), c.old, c.mistake, 1)))
		if err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s: got %v, want %q", c.mistake, err, c.says)
		}
	}
}

// The release before that setting refuses a file that has it, and a node must be able to go back to that release.
func TestAFileLeavesOutDeletableArchiveUnlessItIsSet(t *testing.T) {
	if strings.Contains(string(sample().Encode()), "\ndeletable_archive") {
		t.Error("it has the setting")
	}
}

func TestSizes(t *testing.T) {
	for text, want := range map[string]Size{"0": 0, "512": 512, "256MiB": 256 << 20, "1GB": 1e9, "1.5 gib": 3 << 29, "64M": 64 << 20} {
		var got Size
		if err := got.Set(text); err != nil || got != want {
			t.Errorf("%q is %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "GB", "-1MB", "1XB", "NaN", "NaN B", "99999999TB"} {
		if err := new(Size).Set(text); err == nil {
			t.Errorf("%q passes for a size", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := Parse(data); err == nil {
			if _, err := Parse(file.Encode()); err != nil {
				t.Errorf("a file that passed does not when written again: %v", err)
			}
		}
	})
}

func TestTheHealthPort(t *testing.T) {
	f := sample()
	if strings.Contains(string(f.Encode()), "\n[health]") {
		t.Error("a file with no health port has the section, which the release before it refuses")
	}
	for address, ok := range map[string]bool{":7403": true, "10.0.0.1:7400": false, "7403": false} {
		f.Health.Listen = address
		if got, err := Parse(f.Encode()); (err == nil) != ok || got.Health.Listen != address {
			t.Errorf("%s: %v", address, err)
		}
	}
}
