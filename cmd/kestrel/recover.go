package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func signRecoveryCommand(dir *string) *cobra.Command {
	var r setup.Restoration
	var proof, profile string
	var losses *lossFlags
	cmd := &cobra.Command{
		Use:   "recover --dir DIR --shares FILE,... [--keep DATA,...] [--archive URL]... [--evidence SOURCE,...] --nodes NAME=SEAT,...",
		Short: "The last resort: sign that the log goes on in a new era, from what is left of it",
		Long: `Sign that the log goes on from the last block that survives whole in some nodes'
data folders and the archive, with the named nodes as its acceptors and
matchmakers. Acknowledged entries after that block are given up, so it refuses if
any source shows that there are some, until you choose what to lose. It is for a
fork, or the loss of a majority's disks. Stop every node first.
Never run it as a drill, even on copies: the era that it signs halts the real log
if the two ever meet. Use "kestrel archive drill". --disown undoes such an era.
See "The last resort" in docs/operate/runbook.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.OpenToRecover(*dir)
			if err != nil {
				return setupError(err)
			}
			if r.Verdict, err = findVerdict(proof, r.Folders); err != nil {
				return err
			}
			if genesis, err := c.Genesis(); err == nil && genesis != nil { // or else Recover says what is wrong
				if err := losses.readEvidence(cmd, genesis.ID()); err != nil {
					return err
				}
			}
			if profile != "" {
				if r.Profile, err = client.LoadProfile(profile); err != nil {
					return cli.Exit(cli.ExitUsage, err)
				}
			}
			restored, err := c.Recover(cmd.Context(), r)
			if err != nil {
				return setupError(err)
			}
			return printRestored(cmd, restored, "Run `kestrel node recover` with it on every honest node.")
		},
	}
	flags := cmd.Flags()
	keySourceFlags(cmd, &r.KeySource)
	flags.StringSliceVar(&r.Folders, "keep", nil, "the `DATA` folders, or copies, of stopped nodes on the branch to keep")
	flags.StringArrayVar(&r.Stores, "archive", nil, "the `URL` of a store that holds that branch; repeat it for each, so that what one lacks comes from another")
	flags.StringSliceVar(&r.Nodes, "nodes", nil, "the next acceptors and matchmakers, each as the `NAME=SEAT` from kestrel node draw-seat; a dry run needs only names")
	flags.StringVar(&proof, "proof", "", "after a fork, the proof `FILE` (default: those that the kept nodes saved)")
	flags.StringSliceVar(&r.Revoke, "revoke", nil, "the `NAME`s of keys to revoke, such as any that were revoked in the blocks that are lost")
	// Ends the use of a lost or stolen root key. Off, since every holder then needs new files; turn it on only for such a key. No gain was measured. See
	// journal/bugs/recovery/bug-recovery-put-old-root-back.md.
	flags.BoolVar(&r.NewRoot, "new-root", false, "replace a root key that is lost or stolen, and enrol every other key again")
	signerFlag(cmd, &r.Signer, "with --new-root, the `COMMAND` that has the new root keys")
	flags.StringVar(&profile, "profile", "", "the `FILE` of a client with which to ask the old log's nodes (default: the root key enrols one)")
	flags.StringSliceVar(&r.Despite, "despite", nil, "the `NAME`s of running nodes that cannot be asked, or whose claim to hold more is not believed")
	flags.UintSliceVar(&r.Disown, "disown", nil, "the `ERA`s that a drill or a mistake began: the log goes on from the end of the branch that never followed them")
	flags.StringSliceVar(&r.DisownedIn, "disowned-in", nil, "the data folders and archive URLs, `SOURCE`s, from which the entries of those eras are saved")
	losses = addLossFlags(cmd, &r)
	// Shows what would be lost before anything is signed. Off, since the command is for signing; turn it on for a first look. No gain was measured.
	// journal/bugs/storage/bug-unreadable-taken-for-lost.md only mentions it.
	flags.BoolVar(&r.DryRun, "dry-run", false, "say where the log would go on from, and sign nothing")
	cli.Require(cmd, "nodes")
	return cmd
}

// findVerdict reads the named proof, or else all that the folders hold. There may be none.
// A node may be halted before it knows whom to blame, or know of one liar and not of another.
func findVerdict(path string, folders []string) (all ledger.Verdict, unreadable error) {
	if path != "" {
		return readVerdict(path)
	}
	for _, folder := range folders {
		saved := filepath.Join(folder, forkdetector.Folder, forkdetector.ProofFile)
		verdict, err := readVerdict(saved)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				unreadable = cli.Usagef("the proof in %s cannot be read (%v): give another with --proof, or move it away to go on without", saved, err)
			}
			continue
		}
		for _, proof := range verdict {
			if !all.Covers(proof) {
				all = append(all, proof)
			}
		}
	}
	if len(all) > 0 {
		return all, nil
	}
	return nil, unreadable
}

func printRestored(cmd *cobra.Command, r *setup.Restored, next string) error {
	named := audit.Findings(r.Verdict)
	atRisk := r.Base.End()
	if r.Unlinked > 0 || r.Forked {
		atRisk = 0
	}
	text := fmt.Sprintf("The log is to go on from position %d, after block %d. ENTRIES FROM POSITION %d ON MAY BE LOST, though they were acknowledged.",
		r.Base.End(), r.Base.Height, atRisk)
	text += fmt.Sprintf("\nThat block is of %s. If the log ran later than that, what was given is stale or incomplete.", r.BaseTime().Format(time.RFC3339))
	known := max(r.Top.End(), r.Base.End()) - r.Base.End() // a higher block of another branch may have fewer entries
	if known > 0 {
		text += fmt.Sprintf("\nAt least %d entries are lost: they were committed, and not all of them survive.", known)
	}
	if r.Startable {
		text += "\nMost acceptors' folders were given, and hold pending entries that a recovery gives up. A plain start of those nodes would commit them."
	}
	if r.Forked && r.Damage.Unsearched == 0 {
		text += "\nThe log has had a second branch. Entries that only that has are lost, at whatever position: `kestrel orphans` lists them."
	}
	text += describeRevoked(r.Revoked)
	for _, era := range r.Forgotten {
		text += fmt.Sprintf("\nTHE EVIDENCE SHOWS ERA %d, OF WHICH THIS FOLDER HAS NO RECORD. Which keys that era revoked is not known: find out, and revoke them again.", era)
	}
	if r.Unlinked > 0 {
		text += fmt.Sprintf("\nThe survivors end too far below the base of era %d to show that they are of the branch that it kept. "+
			"If the log ever forked, have the hospitals check their receipts.", r.Unlinked)
	}
	if r.SealInDoubt != "" {
		text += "\nTHE ARCHIVE WILL TAKE NO ENTRIES UNTIL TWO HOSPITALS RUN `kestrel archive seal` with the key that should be in force: " + r.SealInDoubt + "."
	} else if r.ArchiveKey != (ledger.Hash{}) {
		text += fmt.Sprintf("\nA block that is given up put the archive key %v in force. It stays in force.", r.ArchiveKey)
	}
	if r.ArchiveLeftOut {
		text += "\nTHE LOG HAS AN ARCHIVE, AND IT WAS NOT GIVEN. Any later entries in it are given up and not saved: give its URL to `kestrel orphans`, which lists them. " +
			"Unless it holds the other branch of a fork, run this again with --archive before any node is given an era, and with --unused if one was signed."
	}
	if r.StoresLeftOut > 0 {
		text += fmt.Sprintf("\n%d OF THE LOG'S STORES WERE NOT READ, and may have entries that the others lack. Unless they are lost for good, "+
			"run this again with --archive for each before any node is given an era, and with --unused if one was signed.", r.StoresLeftOut)
	}
	if r.Rival != nil {
		text += fmt.Sprintf("\nTHE LOG HAS FORKED. The folders' branch is kept, and the archive's, which goes to position %d, is given up. "+
			"Run an audit of both, and make sure that the folders are of the branch to keep.", r.Rival.End())
	}
	var lostThrough ledger.Height
	for _, run := range r.Lost {
		lostThrough = run.High
		text += fmt.Sprintf("\nENTRIES OF BLOCKS %d TO %d ARE DECLARED LOST. They keep their positions. Copy what is left of those blocks, "+
			"for the log no longer answers for them.", run.Low, run.High)
	}
	if len(r.Outlineless) > 0 {
		text += fmt.Sprintf("\nWHAT %v DECIDED IS UNKNOWN. Repeat any revocation, change of members, link or undo that may have been made then, and any later link of the same keys. "+
			"Every earlier writer has expired, and from now on a writer's id must end in @POSITION. "+
			"Unless a surviving folder has the sets of patients of those blocks, scoped reads are refused for one period of `kestrel scope`.", r.Outlineless)
	}
	if r.GivenUp != "" {
		text += fmt.Sprintf("\n%d entries that are given up could still be read from the archive, and are saved with their proofs in %s, which holds patient data. "+
			"Give it to `kestrel orphans`.", r.GivenUpEntries, r.GivenUp)
	}
	text += describeDisowned(r)
	if len(r.Saved) > 0 {
		text += fmt.Sprintf("\nNODES MAY HAVE HELD ACKNOWLEDGED ENTRIES THAT THE ERA GIVES UP. Give these folders to `kestrel orphans`: %s", strings.Join(r.Saved, " "))
	}
	text += describeDamage(r.Damage)
	if len(r.Answered) == 0 {
		text += "\nNo node of the old log answered. That is as it should be if they are stopped, and proves nothing if this machine is cut off."
	} else {
		text += fmt.Sprintf("\n%s answered, and could commit nothing. Stop them before you go on.", strings.Join(r.Answered, ", "))
	}
	if len(named) > 0 {
		text += "\nIt rests on this proof:" + describeFindings(named)
	}
	result := map[string]any{"next_position": r.Base.End(), "height": r.Base.Height, "known_lost": known, "named": named}
	result["may_be_lost_from"] = atRisk
	result["last_block_time"] = r.BaseTime()
	result["start_would_keep_more"] = r.Startable
	result["archive_on_other_branch"] = r.Rival != nil
	result["archive_left_out"] = r.ArchiveLeftOut
	result["undoes_seal"] = r.SealInDoubt != ""
	result["stores_left_out"] = r.StoresLeftOut
	result["declared_lost_through_height"] = lostThrough
	result["declared_lost_heights"] = heightPairs(r.Lost)
	result["forgotten_heights"] = heightPairs(r.Outlineless)
	result["missing_old_heights"] = heightPairs(r.Damage.Missing)
	result["unlinked_old_heights"] = heightPairs(r.Damage.Unlinked)
	result["unlisted_through_height"] = r.Damage.Unlisted.High
	result["unsearched_through_height"] = r.Damage.Unsearched
	result["unread_through_height"] = r.Damage.Unread.High
	result["revoked_after_base"] = append([]setup.Revoked{}, r.Revoked...)
	result["given_up_saved_in"] = r.GivenUp
	if len(r.Disown) > 0 {
		result["disowned"], result["disowned_entries"], result["disowned_saved_in"] = r.Disown, r.DisownedEntries, r.DisownedSaved
	}
	if len(r.Saved) > 0 {
		result["nodes_saved_in"] = r.Saved
	}
	result["end_in_doubt"] = r.Damage.Doubt != nil || r.Damage.Unverified != nil || len(r.Damage.Bundles) > 0
	if r.Refusal != nil {
		result["would_refuse"] = r.Refusal.Error()
		text += fmt.Sprintf("\nWITHOUT --dry-run IT WOULD SIGN NOTHING: %v.", r.Refusal)
	}
	if r.Plan != nil {
		result["recovery"], result["era"] = r.File, r.Plan.Era()
		history := slices.Concat(r.Plan.History(r.Damage), r.Damage.Records)
		result["history"] = append([]string{}, history...)
		if len(r.Damage.OnlyIn) > 0 && len(r.Nodes) > 0 {
			text += fmt.Sprintf("\nOLD ENTRIES ARE IN NO ARCHIVE THAT WAS GIVEN, AND NOT IN THE RECOVERY. Give one of the named nodes `--history %s`, "+
				"even if its own folder is among those, and keep the folders until the log has been read from its start.", strings.Join(history, ","))
		} else if r.Plan.Holder != "" && len(r.Nodes) > 0 {
			text += fmt.Sprintf("\nThe history is in %s. If that is a copy, or its node is not among those named, give one of them that folder with --history.", r.Plan.Holder)
		}
		if len(r.Damage.Records) > 0 && len(r.Nodes) > 0 {
			text += fmt.Sprintf("\nRECORDS OF ACCESS ARE IN %s TOO. Unless each is the data_dir of a named node, give one of those nodes `--history %s`.",
				strings.Join(r.Damage.Records, ", "), strings.Join(history, ","))
		}
		text += fmt.Sprintf("\nWrote %s, which begins era %d and holds patient data%s. %s", r.File, r.Plan.Era(), only(len(r.Plan.Keys) > 0, " and the archive's log keys"), next)
	}
	if r.ScopedFile != "" {
		result["scoped_recovery"] = r.ScopedFile
		text += fmt.Sprintf("\nFor a scoped node, send only %s, which has no entries. Every other node needs the whole, whatever its hospital.", r.ScopedFile)
	}
	if r.Plan != nil && r.Plan.HasOutlinesOff() {
		text += "\nOutlines are off, so send scoped nodes no file. They follow the new era once they are started."
	} else if r.UndoesOutlinesOff {
		text += "\nTHE LOG GOES BACK TO BEFORE PROTOCOL VERSION 9, SO OUTLINES ARE ON AGAIN. Run kestrel upgrade 9, and then kestrel outlines off."
	}
	if r.NewRoot && r.Plan != nil {
		text += "\nThe root key is new. First send every node and client the files in its issued folder."
	}
	return cli.Print(cmd, result, "%s", text)
}

func describeRevoked(revoked []setup.Revoked) (text string) {
	for _, v := range revoked {
		name := cmp.Or(v.Name, fmt.Sprintf("%x", v.Key[:]))
		if v.Again {
			text += fmt.Sprintf("\nThe key of %s was revoked after that block, and stays revoked.", name)
		} else {
			text += fmt.Sprintf("\nONE HOSPITAL HAD REVOKED THE KEY OF %s, and nothing here shows a second. If there was one, add --revoke, or its operator's PROFILE.kept folder.", name)
		}
	}
	return text + "\nAny later change of members is undone. So is a later revocation whose note is only in an operator's PROFILE.kept folder, " +
		"until that operator runs `kestrel status`: give those folders with --evidence."
}

func describeDisowned(r *setup.Restored) (text string) {
	for _, era := range r.Disown {
		text += fmt.Sprintf("\nEra %d is disowned: its entries are not in the log. Keys that it revoked stay revoked only if this folder signed it.", era)
	}
	if r.DisownedSaved != "" {
		text += fmt.Sprintf("\n%d disowned entries are saved with their proofs in %s, which holds patient data. Give it to `kestrel orphans`.", r.DisownedEntries, r.DisownedSaved)
	} else if len(r.Disown) > 0 && r.Plan != nil {
		text += "\nNo source had a disowned block, so none is saved. If real orders went to that era, give its folders and receipts to `kestrel orphans`."
	}
	return text
}

func heightPairs(heights disk.Ranges) [][2]ledger.Height {
	pairs := [][2]ledger.Height{}
	for _, run := range heights {
		pairs = append(pairs, [2]ledger.Height{run.Low, run.High})
	}
	return pairs
}

func describeDamage(d recovery.Damage) (text string) {
	if d.Doubt != nil {
		text += fmt.Sprintf("\nTHE LOG MAY HAVE GONE FURTHER, and there is no telling how far: the archive's %v.", d.Doubt)
	}
	if d.Unverified != nil {
		text += fmt.Sprintf("\nTHE LOG MAY HAVE GONE FURTHER: %v.", d.Unverified)
	}
	if len(d.Bundles) > 0 {
		text += fmt.Sprintf("\nTHE LOG MAY HAVE GONE FURTHER: %q have torn or damaged bytes, which may have been commits.", d.Bundles)
	}
	for _, run := range d.Missing {
		text += fmt.Sprintf("\nNO SURVIVOR HAS THE ENTRIES OF BLOCKS %d TO %d. They are lost, unless they were discarded on purpose or are in an archive that was not given.",
			run.Low, run.High)
	}
	for _, run := range d.Unlinked {
		text += fmt.Sprintf("\nTHE ENTRIES OF BLOCKS %d TO %d MAY BE LOST TO THE LOG. They survive, unlinked: a gap hides whether they are of the branch that is kept, so no node would serve them. "+
			"Add a folder that goes beyond the gap. Failing that, `kestrel archive read --unlinked` prints the archive's, and `kestrel orphans --genesis` a folder's.", run.Low, run.High)
	}
	if d.Unsearched > 0 {
		text += fmt.Sprintf("\nTHE LOG MAY HAVE FORKED at or below block %d: there was no time to search the archive there for a second branch, and the era tells its readers so. "+
			"Once the log goes on, give the archive to `kestrel orphans`, which searches all of it.", d.Unsearched)
	}
	if d.Unlisted.High > 0 {
		text += fmt.Sprintf("\nThere was no time to look for %v in the archive. `kestrel archive read` checks them.", d.Unlisted)
	}
	if d.Unread.High > d.Unlisted.High {
		text += fmt.Sprintf("\nThe archive did not give all of %v in time, so they may be damaged. `kestrel archive read` checks them.", d.Unread)
	}
	return text
}

func drawSeatCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "draw-seat --config FILE",
		Short: "Draw the seat that a node is to have in a new era",
		Long: `Draw the seat that a node is to have in a new era, and print NAME=SEAT for the
registrar. A ticket is left beside the configuration file, and the node gets
the seat only for that. Make no backup of that folder until the node is recovered.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := config.Load(path)
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			drawn, err := recovery.DrawSeat(c.Name, filepath.Dir(path))
			if err != nil {
				return err
			}
			return cli.Print(cmd, map[string]string{"seat": drawn}, "%s", drawn)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's configuration file")
	cli.Require(cmd, "config")
	return cmd
}

func applyRecoveryCommand() *cobra.Command {
	var path string
	var history, keyFiles []string
	cmd := &cobra.Command{
		Use:   "recover --config FILE RECOVERY",
		Short: "Bring a stopped node into the new era that the consortium has signed",
		Long: `Bring a stopped node's data folder, which may be empty, to the recovery's base.
Nothing is deleted: a folder that holds more, or another branch, is set aside, as
evidence and for ` + "`kestrel orphans`" + `. It is safe to repeat.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := config.Load(path)
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			var plan recovery.Plan
			data, err := os.ReadFile(args[0])
			if err = cmp.Or(err, ledger.Unmarshal(data, &plan)); err != nil {
				return cli.Usagef("%s is no recovery: %v", args[0], err)
			}
			var given archive.Keychain
			if err := (setup.ArchiveKeys{Files: keyFiles}).AddTo(&given); err != nil {
				return setupError(err)
			}
			outcome, err := setup.RecoverNode(&plan, c, filepath.Dir(path), history...)
			if ring, _, _ := given.Ring(); err == nil {
				err = setup.AddLogKeys(c, ring)
			}
			if err != nil {
				return setupError(err)
			}
			result := struct {
				recovery.Outcome
				Rotten   [][2]ledger.Height `json:"rotten_heights"`
				Uncopied [][2]ledger.Height `json:"uncopied_heights"`
			}{outcome, heightPairs(outcome.Rotten), heightPairs(outcome.Uncopied)}
			return cli.Print(cmd, result, "%s", describeRecovered(c.Name, &plan, outcome, history)+describePending(outcome.Pending))
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's configuration file")
	cmd.Flags().StringSliceVar(&keyFiles, "keys", nil, "a `FILE` of log keys to add to those that the recovery carries")
	cmd.Flags().StringSliceVar(&history, "history", nil, "copy the history from these `DATA` folders of stopped nodes too, even if this one has been recovered already")
	cli.Require(cmd, "config")
	return cmd
}

func describeRecovered(name string, plan *recovery.Plan, outcome recovery.Outcome, history []string) string {
	if outcome.Already && len(outcome.Uncopied) > 0 {
		return name + " has been recovered already." + describeUncopied(outcome)
	} else if outcome.Already && len(history) > 0 {
		return fmt.Sprintf("%s has been recovered already. It now has the kept branch's history in %s too.", name, strings.Join(history, ", "))
	} else if outcome.Already {
		return name + " has been recovered already. Nothing was changed."
	}
	text := fmt.Sprintf("%s now stands at position %d, in era %d, and may be started.", name, plan.Base().End(), plan.Era())
	if !outcome.Seated {
		text += " It has no vote in the first election: it is not named, or lacks the unused ticket of the seat that is."
	}
	if outcome.SetAside != "" {
		text += fmt.Sprintf("\nIts old data is in %s. Keep it, and give it to `kestrel orphans`.", outcome.SetAside)
	}
	for _, run := range outcome.Rotten {
		text += fmt.Sprintf("\nBLOCKS %d TO %d HAVE ROTTED IN ITS FOLDER. Unless another node has them, repeat this with --history and the folder that the recovery was made from.",
			run.Low, run.High)
	}
	return text + describeUncopied(outcome)
}

func describePending(dir string) string {
	if dir == "" {
		return ""
	}
	return fmt.Sprintf("\nIT HELD ENTRIES THAT THE ERA GIVES UP, AND THAT MAY HAVE BEEN ACKNOWLEDGED. They are saved in %s. Give that to `kestrel orphans`.", dir)
}

func describeUncopied(outcome recovery.Outcome) (text string) {
	advice := "If another node or the archive has the headers above them, let the node run until it has those, then stop it and repeat this once."
	if outcome.HasRun {
		advice = "The node has run in this era, and has found no headers that would. If the log was healthy then, they stay unlinked, and `kestrel orphans --genesis` lists their entries."
	}
	for _, run := range outcome.Uncopied {
		text += fmt.Sprintf("\nBLOCKS %d TO %d OF THE HISTORY WERE NOT COPIED: nothing in this node's folder shows whether they are of the branch that is kept. "+
			"Keep those folders. %s", run.Low, run.High, advice)
	}
	return text
}
