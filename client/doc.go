// Package client appends to a Kestrel log, reads it, and runs its cluster.
//
// A [Client] trusts nothing but the genesis in its [Profile]. Every receipt and
// every entry that it hands over has been verified against that, whichever node
// sent it. It finds the cluster by itself, follows it as its members are
// replaced, and moves to another node when one fails, falls silent, lags or lies.
//
// # Appending
//
// A [Writer] is one ordered sequence of entries, each applied exactly once
// however often it has to be resent. [Writer.Append] waits for one receipt;
// [Writer.Send] pipelines. Writers are cheap: all those of a client share one
// stream, on which their entries are batched. The stream goes to a node of the
// client's own hospital, which signs the entries in packs. While no such node is
// usable, the client signs its own packs, and sends them to the acceptors.
//
// An append ends in one of three ways: with a receipt; with [ErrOutcomeUnknown],
// when it may or may not be in the log; or with any other error, when this
// attempt added nothing to the log. To settle an unknown outcome, send the same
// bytes under the same writer id and sequence number: see [Writer.Resume],
// or after a restart [Client.ResumeWriterAt] and [Client.LastSequence].
//
// An entry never lands behind another than the one that its writer sent before it. Save
// a [Bookmark] with each result, and that holds across a crash, or a restore from a backup, too.
//
// [Writer.AppendIf] appends only if nothing has been written under the entry's
// key since the read that the caller decided on.
//
// # Reading
//
// [Client.Read] yields entries in order and with no gaps, even when the node
// that serves them changes half way. A fresh read is proved fresh by the client's own nonce.
//
// # If a node lies
//
// A corrupt leader can show one client a block that the log then goes on without. So a client keeps each
// commit that it verifies, in [Profile.KeptDir], until nodes of two hospitals have signed that they have
// it too. If they have another, every call ends with a [*ForkError]. Check the error of [Client.Close].
package client
