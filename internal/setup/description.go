package setup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/BurntSushi/toml"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/textfile"
)

// The roles of a node in a description.
const (
	roleAcceptor = "acceptor" // one of the first acceptors, which are the first matchmakers too
	roleSpare    = "spare"
	roleReplica  = "replica"
	roleLight    = "light"
	roleGateway  = "gateway"
)

// A Description says who should be in a consortium. It is read from one file, which holds no secret.
type Description struct {
	Registrar string            // the address that members dial in order to join
	Acceptors []string          // the names of the first acceptors, sorted
	Members   map[string]Member // by name

	scoped *bool // whether new members are, if the file says
}

// A Member is a node, or a hospital's system or operator.
type Member struct {
	Hospital string
	Rights   []string
	Node     *config.File // nil unless it is a node

	scoped *bool // if its own entry says
}

// descriptionFile is a description as it is written. deploy/consortium.toml explains each field.
type descriptionFile struct {
	Registrar string               `toml:"registrar"`
	Hospitals []string             `toml:"hospitals"`
	Scoped    *bool                `toml:"scoped"`
	Settings  toml.Primitive       `toml:"settings"`
	Nodes     map[string]nodeEntry `toml:"nodes"`
	Clients   map[string]struct {
		Hospital string   `toml:"hospital"`
		Rights   []string `toml:"rights"`
		Scoped   *bool    `toml:"scoped"`
	} `toml:"clients"`
}

type nodeEntry struct {
	Hospital string         `toml:"hospital"`
	Role     string         `toml:"role"`
	Scoped   *bool          `toml:"scoped"`
	Peer     string         `toml:"peer"`
	Client   string         `toml:"client"`
	Settings toml.Primitive `toml:"settings"`
}

// ReadDescription reads a description, and reports all that is wrong with it.
func ReadDescription(path string) (*Description, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	d, err := parseDescription(string(text))
	if err != nil {
		return nil, inputf("%s: %w", path, err)
	}
	return d, nil
}

func parseDescription(text string) (*Description, error) {
	var file descriptionFile
	meta, err := textfile.DecodeTOML([]byte(text), &file)
	if err != nil {
		return nil, err
	}
	d := &Description{Registrar: file.Registrar, Members: map[string]Member{}, scoped: file.Scoped}
	var problems []error
	report := func(where string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", where, err))
		}
	}
	report("registrar", enrol.CheckAddress(file.Registrar))
	for _, name := range slices.Sorted(maps.Keys(file.Nodes)) {
		entry := file.Nodes[name]
		member, err := entry.member(&meta, file.Settings)
		report("nodes."+name, err)
		report("nodes."+name, d.add(name, member, file.Hospitals))
		if entry.Role == roleAcceptor {
			d.Acceptors = append(d.Acceptors, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(file.Clients)) {
		entry := file.Clients[name]
		report("clients."+name, checkClientRights(entry.Rights))
		report("clients."+name, d.add(name, Member{Hospital: entry.Hospital, Rights: entry.Rights, scoped: entry.Scoped}, file.Hospitals))
	}
	for _, unknown := range meta.Undecoded() {
		report(unknown.String(), errors.New("there is no such setting: check its spelling and its [section]"))
	}
	report("nodes", d.checkAddresses())
	return d, errors.Join(problems...)
}

// add requires a listed hospital. A misspelt one would count as a hospital of its own, wherever a rule takes two.
func (d *Description) add(name string, member Member, hospitals []string) error {
	_, taken := d.Members[name]
	if taken {
		return errors.New("a node has that name too")
	}
	d.Members[name] = member
	if !slices.Contains(hospitals, member.Hospital) {
		return fmt.Errorf("%q is not in the list of hospitals", member.Hospital)
	}
	return errors.Join(enrol.CheckName("name", name), enrol.CheckName("hospital", member.Hospital), member.checkScoped())
}

func checkClientRights(rights []string) error {
	var id enrol.Identity
	err := id.SetRights(rights)
	if err != nil || len(rights) == 0 || id.Node || id.Seat {
		return errors.New("choose its rights from writer, reader, operator, monitor and auditor")
	}
	return nil
}

// member lays the node's own settings over those of all nodes, and those over the defaults.
func (n nodeEntry) member(meta *toml.MetaData, shared toml.Primitive) (Member, error) {
	f := config.Defaults()
	member := Member{Hospital: n.Hospital, Rights: []string{"node"}, Node: f, scoped: n.Scoped}
	err := errors.Join(meta.PrimitiveDecode(shared, f), meta.PrimitiveDecode(n.Settings, f))
	if err != nil {
		return member, err
	}
	if fixedSettings(f) != fixedSettings(config.Defaults()) {
		return member, errors.New("its settings may not name the key or the issued files, or say what role, peer and client say")
	}
	switch n.Role {
	case roleAcceptor, roleSpare:
		member.Rights = append(member.Rights, "seat")
	case roleReplica:
		f.Replica = true
	case roleGateway:
		f.GatewayOnly = true
	case roleLight:
		f.Light, member.scoped = true, cmp.Or(n.Scoped, new(true))
		if !*member.scoped {
			return member, errors.New("a light node is always scoped: leave out scoped = false")
		}
	default:
		return member, fmt.Errorf("%q is no role: choose acceptor, spare, replica, light or gateway", n.Role)
	}
	f.Peer.Advertise = n.Peer
	f.Client.Advertise = n.Client
	ListenByDefault(f)
	return member, f.Check()
}

// fixedSettings returns, as one comparable value, the settings that a description does not pass on.
func fixedSettings(f *config.File) [10]any {
	return [...]any{f.Key, f.Genesis, f.Root, f.Certificate, f.Enrolment, f.Replica, f.GatewayOnly, f.Light, f.Peer.Advertise, f.Client.Advertise}
}

// ListenByDefault has a node bind the ports that it advertises, on every interface, unless its settings say otherwise.
func ListenByDefault(f *config.File) {
	f.Peer.Listen = cmp.Or(f.Peer.Listen, EveryInterface(f.Peer.Advertise))
	f.Client.Listen = cmp.Or(f.Client.Listen, EveryInterface(f.Client.Advertise))
}

// EveryInterface returns an address's port, with no host.
func EveryInterface(address string) string {
	_, port, _ := net.SplitHostPort(address) // the address is checked with the other settings
	return ":" + port
}

// checkAddresses catches a line that was copied and not changed.
func (d *Description) checkAddresses() error {
	owners := map[string]string{}
	for _, name := range d.names() {
		node := d.Members[name].Node
		if node == nil {
			continue
		}
		for _, address := range []string{node.Peer.Advertise, node.Client.Advertise} {
			if address != "" && owners[address] != "" {
				return fmt.Errorf("%s and %s both have the address %s", owners[address], name, address)
			}
			owners[address] = name
		}
	}
	return nil
}

func (d *Description) names() []string { return slices.Sorted(maps.Keys(d.Members)) }

// nodeConfig returns a node's configuration file. Its seeds are the other nodes that may be seated, unless it names its own.
func (d *Description) nodeConfig(name string) string {
	f := *d.Members[name].Node
	if len(f.Peer.Seeds) > 0 {
		return string(f.Encode())
	}
	for _, other := range d.names() {
		member := d.Members[other]
		if other != name && slices.Contains(member.Rights, "seat") {
			f.Peer.Seeds = append(f.Peer.Seeds, member.Node.Peer.Advertise)
		}
	}
	return string(f.Encode())
}
