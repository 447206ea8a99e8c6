package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
)

const (
	// MaxCommandBytes has room to replace every acceptor and every matchmaker, by the longest names.
	MaxCommandBytes = 8 << 10
	// RequestBlocks is for how many blocks an admin request is good: four minutes or more, even at the peak.
	RequestBlocks = 1 << 16
)

// A Command is what an operator asks for, in words. It gives members by their names, which
// are under the root key's signature, so that no node's word says whom it means.
type Command string

// A Verb is how a command begins.
type Verb string

// Each verb is followed by its arguments, with a space before each.
const (
	VerbReplace Verb = "replace"                    // OLD=NEW...
	VerbCancel  Verb = "cancel the replacement of"  // OLD
	VerbAdd     Verb = "add"                        // NEW...
	VerbRemove  Verb = "remove"                     // OLD...
	VerbRevoke  Verb = "revoke the key"             // HEX
	VerbWaive   Verb = "waive the copies of"        // OLD
	VerbUpgrade Verb = "switch to protocol version" // NUMBER
	VerbScope   Verb = "set the days of a scope to" // NUMBER

	// From protocol version 9. None begins as an earlier verb does, since old blocks must be refused for the same reasons as before.
	VerbAddStore      Verb = "archive to the store"        // NAME
	VerbDropStore     Verb = "stop archiving to the store" // NAME
	VerbWriteOffStore Verb = "write off the store"         // NAME
	VerbWaiveStore    Verb = "waive the store"             // NAME
	VerbCopies        Verb = "set the number of copies to" // NUMBER
	VerbLinker        Verb = "set the daily links of"      // HOSPITAL/SYSTEM NUMBER
	VerbSeal          Verb = "seal the archive to"         // HEX HEX: an archive key, and the root key's signature
	VerbRotate        Verb = "draw the log key"            // NUMBER
	VerbDrain         Verb = "drain"                       // NAME SECONDS
	VerbUndrain       Verb = "undrain"                     // NAME
	VerbLimit         Verb = "set the shared limit"        // NAME NUMBER, or NAME unset
	VerbHospital      Verb = "mark the hospital"           // NAME removed, or NAME kept
	VerbOutlines      Verb = "turn the outlines"           // off, or on
)

// The words of VerbOutlines. To turn outlines on only takes back an ask to turn them off.
const (
	OutlinesOff = "off"
	OutlinesOn  = "on"
)

// The marks of a hospital. To keep one takes back an ask to remove it.
const (
	MarkRemoved = "removed"
	MarkKept    = "kept"
)

var verbs = []Verb{
	VerbReplace, VerbCancel, VerbAdd, VerbRemove, VerbRevoke, VerbWaive, VerbUpgrade, VerbScope,
	VerbAddStore, VerbDropStore, VerbWriteOffStore, VerbWaiveStore, VerbCopies, VerbLinker,
	VerbSeal, VerbRotate, VerbDrain, VerbUndrain, VerbLimit, VerbHospital, VerbOutlines,
}

func (v Verb) command(args ...string) Command {
	return Command(string(v) + " " + strings.Join(args, " "))
}

// Replacing is the command of making swaps, each given as OLD=NEW.
func Replacing(swaps ...string) Command { return VerbReplace.command(swaps...) }

// Cancelling is the command of giving a leaver its roles back.
func Cancelling(name string) Command { return VerbCancel.command(name) }

// Adding is the command of making members acceptors, besides the present ones.
func Adding(names ...string) Command { return VerbAdd.command(names...) }

// Removing is the command of taking members' roles away, with no successors.
func Removing(names ...string) Command { return VerbRemove.command(names...) }

// Revoking is the command of revoking a key.
func Revoking(key Key) Command { return VerbRevoke.command(fmt.Sprintf("%x", key[:])) }

// Waiving is the command of letting a leaver be released while the archive is failing, though its entries may be on no other node.
func Waiving(name string) Command { return VerbWaive.command(name) }

// Upgrading is the command of switching the log to its next protocol version.
func Upgrading(to Protocol) Command { return VerbUpgrade.command(fmt.Sprint(to)) }

// Scoping is the command of setting for how many days a patient stays a hospital's, after its last entry on the patient.
func Scoping(days uint64) Command { return VerbScope.command(fmt.Sprint(days)) }

// AddingStore is the command of listing another store of the archive, which is then filled from the rest.
func AddingStore(name string) Command { return VerbAddStore.command(name) }

// DroppingStore is the command of taking a store off the list, once the others have everything.
func DroppingStore(name string) Command { return VerbDropStore.command(name) }

// WritingOffStore is the command of taking a store off the list at once, since it is gone for good and cannot be compared with the others.
func WritingOffStore(name string) Command { return VerbWriteOffStore.command(name) }

// WaivingStore is the command of letting leavers be released without a store that is away, until it has the present groups again.
func WaivingStore(name string) Command { return VerbWaiveStore.command(name) }

// Copying is the command of setting how many stores must have a block before nodes may drop it.
func Copying(copies int) Command { return VerbCopies.command(fmt.Sprint(copies)) }

// AllowingLinks is the command of letting a system, named HOSPITAL/SYSTEM, make so many links a day. With none it is barred, from undos too.
func AllowingLinks(system string, perDay uint64) Command {
	return VerbLinker.command(system, fmt.Sprint(perDay))
}

// Draining is the command of waiting for the right to stop a node, and holding it for so many seconds.
func Draining(name string, seconds uint64) Command {
	return VerbDrain.command(name, fmt.Sprint(seconds))
}

// Undraining is the command of giving that right back.
func Undraining(name string) Command { return VerbUndrain.command(name) }

// Limiting is the command of setting a limit that the whole log shares.
func Limiting(name, value string) Command { return VerbLimit.command(name, value) }

// MarkingHospital is the command of removing a hospital, or of keeping it.
func MarkingHospital(name, mark string) Command { return VerbHospital.command(name, mark) }

// TurningOutlines is the command of giving scoped keys no more outlines, or of going on giving them.
func TurningOutlines(word string) Command { return VerbOutlines.command(word) }

// Split returns the verb and at least one argument, or nothing if the command has no known verb.
func (c Command) Split() (Verb, []string) {
	for _, verb := range verbs {
		if args, ok := strings.CutPrefix(string(c), string(verb)+" "); ok {
			return verb, strings.Split(args, " ")
		}
	}
	return "", nil
}

// An AdminRequest is an operator's signature on a command. Every node checks it, so none can
// merely claim that an operator asked.
type AdminRequest struct {
	Operator Enrolment
	// Seen is the height that the log had reached when the operator asked. A later
	// change to the roles of a member that the command names voids the request.
	Seen      Height
	Command   Command
	Signature Signature
}

// Last returns the height of the last block that may hold the request.
func (r *AdminRequest) Last() Height { return r.Seen + RequestBlocks }

// ID names the request. Signing the same thing again does not change it.
func (r *AdminRequest) ID() Hash {
	return sha256.Sum256(append(r.message(Hash{}), r.Operator.Key[:]...))
}

// Sign returns the admin request, signed with the operator's key.
func (r AdminRequest) Sign(log Hash, operator ed25519.PrivateKey) *AdminRequest {
	r.Signature = sign(operator, r.message(log))
	return &r
}

// CheckAdminRequest requires the signature of an operator who is enrolled in the era, on a command that is safe to show on a terminal.
func (l *Lineage) CheckAdminRequest(r *AdminRequest, era uint64) error {
	return l.checkRequest(r, era, RoleOperator)
}

// ByNode reports whether the request claims a node's signature in place of an operator's.
func (r *AdminRequest) ByNode() bool { return r.Operator.Role == RoleNode }

// InDateAt reports whether the signer may still ask at a time. A node's enrolment has no date.
func (r *AdminRequest) InDateAt(time uint64) bool {
	return r.ByNode() || r.Operator.Role.MayAskAt(time)
}

// CheckOwnDrain is CheckAdminRequest for the only commands that a node may sign: its own drain and undrain.
func (l *Lineage) CheckOwnDrain(r *AdminRequest, era uint64) error {
	if verb, args := r.Command.Split(); verb != VerbDrain && verb != VerbUndrain || args[0] != r.Operator.Name {
		return fmt.Errorf("key %v is not enrolled as an operator, and a node may only drain and undrain itself", r.Operator.Key)
	}
	return l.checkRequest(r, era, RoleNode)
}

func (l *Lineage) checkRequest(r *AdminRequest, era uint64, role Role) error {
	if len(r.Command) > MaxCommandBytes || strings.ContainsFunc(string(r.Command), func(c rune) bool { return c < ' ' || c > '~' }) {
		return errors.New("the command is too long, or is not printable ASCII")
	}
	if err := r.Operator.Verify(l.Root(era), role); err != nil {
		return err
	}
	return verify(r.Operator.Key, r.message(l.id), r.Signature)
}

func (r *AdminRequest) message(log Hash) []byte {
	return message(kindAdminRequest, func(c *Codec) {
		log.Code(c)
		Uint64(c, &r.Seen)
		c.Fixed([]byte(r.Command))
	})
}

func (r *AdminRequest) Code(c *Codec) {
	r.Operator.Code(c)
	Uint64(c, &r.Seen)
	command := []byte(r.Command)
	c.Bytes(&command)
	if c.Decoding() {
		r.Command = Command(command)
	}
	r.Signature.Code(c)
}
