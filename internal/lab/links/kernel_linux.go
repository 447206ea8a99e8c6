package links

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/node/config"
)

const (
	// isolatedVariable holds the process id of the parent that called Isolate.
	isolatedVariable = "KESTREL_LAB_ISOLATED_BY"

	hubAddress = "10.88.0.1"
	maxLinks   = 250
	// Jumbo frames keep the packets' headers under 1% of a link's bytes.
	mtu = 9000
	// queueBytes is what a link holds before it drops packets: 23 ms at 180 MB/s.
	queueBytes = 4 << 20

	// probeScript succeeds only where there are the tools, the privileges and the kernel's parts.
	probeScript = "ip link add hub type bridge && ip link add near type veth peer name far && " +
		"tc qdisc add dev near root tbf rate 1mbit burst 32k limit 32k && nsenter --net=/proc/self/ns/net true"
)

// Isolated reports whether this process was started by [Isolate].
func Isolated() bool { return os.Getenv(isolatedVariable) == strconv.Itoa(os.Getppid()) }

// Isolate returns a command that runs this program again, with the given arguments, in a fresh
// network namespace. So kernel shaping never touches the machine's own network, and leaves nothing
// behind. The command is interrupted when ctx ends. An error says why the kernel cannot shape here.
func Isolate(ctx context.Context, args ...string) (*exec.Cmd, error) {
	probe := exec.CommandContext(ctx, "sh", "-c", probeScript)
	probe.SysProcAttr = freshNamespace()
	if out, err := probe.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("kernel shaping needs ip, tc, nsenter and the right to make namespaces: %w %s", err, strings.TrimSpace(string(out)))
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Env = append(os.Environ(), fmt.Sprint(isolatedVariable, "=", os.Getpid()))
	cmd.SysProcAttr = freshNamespace()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd, nil
}

// freshNamespace also gives the child a process group, so that it hears of an interrupt once, from its parent.
func freshNamespace() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attributes
}

// A kernel network is a bridge in this process's namespace, with a veth pair to each node's.
// The bridge's end of a pair bears the node's name. Each end has a token bucket on what it sends.
type kernel struct {
	bytesPerSecond float64

	mu         sync.Mutex
	namespaces map[string]*os.File
}

func newKernel(bytesPerSecond float64) (Network, error) {
	// A bridge without a hardware address of its own takes a port's, and so changes it as nodes are attached.
	return &kernel{bytesPerSecond: bytesPerSecond, namespaces: map[string]*os.File{}}, run(nil, "ip",
		"link set lo up",
		fmt.Sprintf("link add hub address 02:00:00:00:00:01 mtu %d type bridge", mtu),
		"address add "+hubAddress+"/16 dev hub",
		"link set hub up")
}

func (*kernel) Shaping() string { return "kernel" }

func (*kernel) Host() string { return hubAddress }

func (*kernel) Route(_, service string) (string, error) { return service, nil }

func (k *kernel) Attach(node string, f *config.File) error {
	namespace, host, err := k.addNamespace(node)
	if err != nil {
		return err
	}
	for _, address := range []*string{&f.Peer.Listen, &f.Peer.Advertise, &f.Client.Listen, &f.Client.Advertise} {
		_, port, _ := net.SplitHostPort(*address) // the node refuses an empty port
		*address = net.JoinHostPort(host, port)
	}
	if err := run(nil, "ip",
		fmt.Sprintf("link add name %s mtu %d type veth peer name eth0 mtu %[2]d netns %s", node, mtu, pathOf(namespace)),
		"link set dev "+node+" master hub up"); err != nil {
		return err
	}
	if err := run(namespace, "ip", "link set lo up", "address add "+host+"/16 dev eth0", "link set eth0 up"); err != nil {
		return err
	}
	return k.SetSpeed(node, k.bytesPerSecond)
}

func (k *kernel) addNamespace(node string) (namespace *os.File, host string, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.namespaces) == maxLinks {
		return nil, "", fmt.Errorf("at most %d nodes can have capped links", maxLinks)
	}
	err = onSpareThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			namespace, err = os.Open(threadNamespace)
		}
		return err
	})
	if err != nil {
		return nil, "", fmt.Errorf("making a network namespace for %s: %w", node, err)
	}
	k.namespaces[node] = namespace
	return namespace, fmt.Sprint("10.88.1.", len(k.namespaces)), nil
}

func (k *kernel) namespaceOf(node string) *os.File {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.namespaces[node]
}

func (k *kernel) SetSpeed(node string, bytesPerSecond float64) error {
	bucket := fmt.Sprintf(" root tbf rate %.0fbit burst %d limit %d", 8*bytesPerSecond, burstBytes, queueBytes)
	return errors.Join(run(nil, "tc", "qdisc replace dev "+node+bucket), run(k.namespaceOf(node), "tc", "qdisc replace dev eth0"+bucket))
}

func (k *kernel) Prepare(node string, cmd *exec.Cmd) { enter(k.namespaceOf(node), cmd) }

// Traffic counts at the bridge's end, where what is received is what the node sent.
func (k *kernel) Traffic() (map[string]Traffic, error) {
	const receivedField, sentField = 0, 8
	table, err := os.ReadFile("/proc/thread-self/net/dev")
	traffic := map[string]Traffic{}
	for line := range strings.Lines(string(table)) {
		name, counters, _ := strings.Cut(strings.TrimSpace(line), ":")
		if fields := strings.Fields(counters); k.namespaceOf(name) != nil && len(fields) > sentField {
			out, outErr := strconv.ParseUint(fields[receivedField], 10, 64)
			in, inErr := strconv.ParseUint(fields[sentField], 10, 64)
			traffic[name], err = Traffic{BytesIn: in, BytesOut: out}, errors.Join(err, inErr, outErr)
		}
	}
	return traffic, err
}

func (k *kernel) DialLocal(ctx context.Context, node, address string) (conn net.Conn, err error) {
	err = onSpareThread(func() (err error) {
		if err = unix.Setns(int(k.namespaceOf(node).Fd()), unix.CLONE_NEWNET); err == nil {
			conn, err = new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		return err
	})
	return conn, err
}

func (k *kernel) Close() (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, namespace := range k.namespaces {
		err = errors.Join(err, namespace.Close())
	}
	return err
}

const threadNamespace = "/proc/thread-self/ns/net"

// onSpareThread runs a function that moves its thread to another namespace, and then moves the thread back.
func onSpareThread(do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		home, err := os.Open(threadNamespace)
		if err == nil {
			defer home.Close()
			err = do()
			if unix.Setns(int(home.Fd()), unix.CLONE_NEWNET) == nil { // a thread that stays locked ends with its goroutine
				runtime.UnlockOSThread()
			}
		}
		done <- err
	}()
	return <-done
}

func pathOf(namespace *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
}

// enter has cmd run in a namespace. The process id stays the same, since nsenter does not fork.
func enter(namespace *os.File, cmd *exec.Cmd) {
	wrapper := exec.Command("nsenter", append([]string{"--net=" + pathOf(namespace), cmd.Path}, cmd.Args[1:]...)...)
	cmd.Path, cmd.Args, cmd.Err = wrapper.Path, wrapper.Args, errors.Join(cmd.Err, wrapper.Err)
}

// run gives commands to ip or tc in a namespace, or with nil in this process's own.
func run(namespace *os.File, tool string, commands ...string) error {
	cmd := exec.Command(tool, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if namespace != nil {
		enter(namespace, cmd)
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", tool, commands, err, out)
	}
	return nil
}
