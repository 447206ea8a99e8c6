package main

import (
	"os"
	"strings"
	"testing"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/volume"
)

func TestTheStatusGivesEachNodesWordOnItsVolume(t *testing.T) {
	d := newDisaster(t, 3, false)
	found, _ := volume.Kernel.Judge(volume.Warn, d.options.Dir)
	declared, _ := volume.Kernel.Judge(volume.Declared, d.options.Dir)
	for name, policy := range map[string]volume.Policy{"n2": volume.Required, "n4": volume.Declared} { // neither keeps a node from starting
		f, err := config.Read(d.node(name).Config)
		check(t, err)
		f.EncryptedVolume = policy
		check(t, d.Stop(name))
		check(t, os.WriteFile(d.node(name).Config, f.Encode(), 0o600))
		check(t, d.Start(deadline(t), name))
	}
	d.run("", "status --wait").exits(cli.ExitDone)
	check(t, d.Stop("n3"))
	want := map[string]volume.Answer{"n1": found, "n2": found, "n3": "", "n4": declared}
	status, err := d.dial().StatusWithVolumes(deadline(t))
	check(t, err)
	for _, m := range status.Members {
		if m.Volume != string(want[m.Name]) {
			t.Errorf("%s says %q, want %q", m.Name, m.Volume, want[m.Name])
		}
	}
	if out := d.run("", "status --volumes").stdout; !strings.Contains(out, "no answer: n3") || !strings.Contains(out, string(found)+": n") {
		t.Errorf("the status is:\n%s", out)
	}
}

func TestSettingUpANodeWarnsOfAVolumeThatIsNotEncrypted(t *testing.T) {
	dir := t.TempDir()
	found, _ := volume.Kernel.Judge(volume.Warn, dir)
	for flags, warns := range map[string]bool{"--dir DIR/a": found != volume.Encrypted, "--dir DIR/b --encrypted-volume no": false} {
		said := runIn(t, dir)("node init --name n --peer a:1 --client a:2 " + flags).exits(cli.ExitDone).stderr
		if strings.Contains(said, "encrypted volume") != warns {
			t.Errorf("on a volume that is %s, %s says %q", found, flags, said)
		}
	}
}
