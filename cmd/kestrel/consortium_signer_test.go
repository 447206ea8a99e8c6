package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

const softHSMModule = "/usr/lib/softhsm/libsofthsm2.so"

// A softToken is a SoftHSM token in a folder of its own.
type softToken struct {
	t   *testing.T
	dir string
}

func newSoftToken(t *testing.T) softToken {
	slowtest.Mark(t)
	cgo, _ := exec.Command("go", "env", "CGO_ENABLED").Output()
	if _, err := os.Stat(softHSMModule); err != nil || strings.TrimSpace(string(cgo)) != "1" {
		t.Skip("it needs SoftHSM and a C compiler")
	}
	s := softToken{t, t.TempDir()}
	saveBytes(t, s.dir+"/softhsm.conf", []byte("directories.tokendir = "+s.dir+"\n"))
	saveBytes(t, s.dir+"/pin", []byte("\ufeff123456\r\n"))
	s.shell("go build -o " + s.dir + " ../kestrel-pkcs11")
	s.shell("SOFTHSM2_CONF=" + s.dir + "/softhsm.conf softhsm2-util --init-token --free --label meridian --pin 123456 --so-pin 654321")
	return s
}

func (s softToken) shell(command string) {
	s.t.Helper()
	if out, err := exec.Command("sh", "-c", command).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", command, err, out)
	}
}

// signer returns the command for the keys that have a prefix.
func (s softToken) signer(prefix string) string {
	path := filepath.Join(s.dir, prefix+".toml")
	saveBytes(s.t, path, fmt.Appendf(nil, "module = %q\ntoken = 'meridian'\npin_file = 'pin'\nprefix = %q\n", softHSMModule, prefix))
	return fmt.Sprintf("env SOFTHSM2_CONF=%s/softhsm.conf %[1]s/kestrel-pkcs11 %s", s.dir, path)
}

func (s softToken) generate(prefix string) string {
	signer := s.signer(prefix)
	s.shell(signer + " generate root && " + signer + " generate p256-root && ! " + signer + " generate root")
	return signer
}

func TestALogIsFoundedAnchoredAndRecoveredWithATokenAlone(t *testing.T) {
	token, dir := newSoftToken(t), t.TempDir()
	run := runIn(t, dir)
	registrar := func(line string, more ...string) outcome {
		return kestrel(t, "", append(strings.Fields(strings.ReplaceAll("consortium "+line+" --dir DIR/c", "DIR", dir)), more...)...)
	}
	registrar("found --name Meridian", "--signer", token.signer("first")).exits(cli.ExitFailed, "no such key")
	first := token.generate("first")
	registrar("found --name Meridian", "--signer", first).exits(cli.ExitDone)
	registrar("export-root --out DIR/out").exits(cli.ExitUsage, "cannot be exported")

	nodes := []string{"n1", "n2", "n3"}
	addresses, err := dev.ReserveAddresses(dir, 7)
	check(t, err)
	for i, n := range nodes {
		run(fmt.Sprintf("node init --dir DIR/%s --name %[1]s --peer %s --peer-listen %[2]s --client %s --client-listen %[3]s", n, addresses[2*i], addresses[2*i+1])).exits(cli.ExitDone)
		registrar(fmt.Sprintf("enrol --hospital h%d --rights node,seat DIR/%s/request.json", i, n)).exits(cli.ExitDone)
	}
	registrar("genesis --acceptors n1,n2,n3").exits(cli.ExitDone)
	description := "registrar = %q\nhospitals = ['h0']\nscoped = false\n[clients]\nward = { hospital = 'h0', rights = ['writer', 'reader', 'operator'] }\n"
	saveBytes(t, dir+"/c.toml", fmt.Appendf(nil, description, addresses[6]))
	invited := guideStep{command: "kestrel consortium invite --dir c c.toml --listen " + addresses[6], shows: "Waiting"}.leaveWaiting(t, dir)
	run("join --dir DIR/ward DIR/c/invitations/ward.invitation").exits(cli.ExitDone)
	invited()

	// era runs the nodes for the time of a subtest, and appends the era's number.
	era := func(number int, log string) {
		t.Run(fmt.Sprint("era ", number), func(t *testing.T) {
			for _, n := range append(nodes, "ward") {
				check(t, setup.Deliver(filepath.Join(dir, "c/issued", n), filepath.Join(dir, n)))
			}
			for _, n := range nodes {
				if number > 0 {
					runIn(t, dir)(fmt.Sprintf("node recover --config DIR/%s/node.toml DIR/c/recovery-%d", n, number)).exits(cli.ExitDone)
				}
				guideStep{machine: n, command: "kestrel node run --config " + n + "/node.toml"}.startNode(t, dir)
			}
			runIn(t, dir)("status --wait --timeout 2m --profile DIR/ward/profile.toml").exits(cli.ExitDone)
			kestrel(t, fmt.Sprintln(number), "append", "--profile", dir+"/ward/profile.toml").exits(cli.ExitDone)
			runIn(t, dir)("consortium anchor --dir DIR/c").exits(cli.ExitDone)
			runIn(t, dir)("read --fresh --raw --profile DIR/ward/profile.toml").prints(log)
		})
	}
	recoverWith := func(more ...string) outcome {
		seats := drawSeats(t, func(n string) dev.Node { return dev.Node{Config: filepath.Join(dir, n, "node.toml")} }, nodes)
		return registrar("recover --keep DIR/n1/data,DIR/n2/data,DIR/n3/data --give-up 10m --give-up-pending --nodes "+seats, more...)
	}
	era(0, "0\n")
	recoverWith().exits(cli.ExitDone)
	era(1, "0\n1\n")
	recoverWith("--new-root").exits(cli.ExitUsage, "--signer")
	recoverWith("--new-root", "--signer", first).exits(cli.ExitUsage, "has had before")
	check(t, os.Remove(filepath.Join(token.dir, "first.toml")))
	second := token.generate("second")
	recoverWith("--new-root", "--signer", second).exits(cli.ExitFailed, "--profile")
	recoverWith("--new-root", "--signer", second, "--profile", dir+"/ward/profile.toml").exits(cli.ExitDone)
	era(2, "0\n1\n2\n")
	if files, _ := filepath.Glob(dir + "/c/root-key*"); len(files) > 0 {
		t.Errorf("a root key is in %v", files)
	}
}

func TestARootKeyMovesIntoAToken(t *testing.T) {
	token, dir := newSoftToken(t), t.TempDir()
	run := runIn(t, dir)
	useSigner := func(signer string) outcome {
		return kestrel(t, "", "consortium", "use-signer", "--dir", dir+"/c", "--signer", signer)
	}
	run("consortium found --dir DIR/c --name Meridian").exits(cli.ExitDone)
	run("consortium export-root --dir DIR/c --out DIR/out").exits(cli.ExitDone)
	useSigner(token.generate("other")).exits(cli.ExitUsage, "not those of")
	signer := token.signer("moved")
	token.shell(fmt.Sprintf("! %s import root <%s/out/p256-root.key && %[1]s import root <%[2]s/out/root.key && %[1]s import p256-root <%[2]s/out/p256-root.key", signer, dir))
	useSigner(signer).exits(cli.ExitDone)
	check(t, os.Remove(dir+"/c/root-key.pem"))
	run("profile init --dir DIR/ward --name ward").exits(cli.ExitDone)
	const enrol = "consortium enrol --dir DIR/c --hospital mercy --rights writer DIR/ward/request.json"
	run(enrol).exits(cli.ExitDone)
	saveBytes(t, token.dir+"/pin", []byte("000000"))
	run(enrol).exits(cli.ExitFailed, "signer failed", "CKR_PIN_INCORRECT")
}
