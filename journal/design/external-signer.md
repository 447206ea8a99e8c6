# The root key in a token

The root key was a file, on a machine that listens while it invites, and in every backup of that machine. A copy could enrol anyone, unseen and for ever.

| Option | Verdict |
|---|---|
| PKCS #11 inside `kestrel` | Every node's program would need cgo, for one machine's sake |
| Debian's `pkcs11-tool` as the signer | In an earlier trial it signed 1,024 bytes with Ed25519 and failed at 1,500. A root certificate has about 900 |
| **A command with two verbs, and `kestrel-pkcs11` as one such** | Chosen. A script can stand for any key service. A process for each signature is no cost at a registrar's rate |

It is off by default, since it needs a token.

- **The signer is not believed.** Public keys come from the root certificate, and each signature is verified. So a swapped token is a refusal, and commands that sign nothing never run the signer.
- **A new signer signs once with each key before anything is written.** Otherwise a recovery could name, for good, a key that cannot sign.
- **`--new-root` never falls back to a file**, and refuses a key that the log has had. Giving the old `token.toml` again is the likely slip, and would have left the thief in place.
- **Two keys were derived from the root's seed**, which a token does not give. The P-256 root can pass for any client, so it is a second key in the token. The registrar's TLS key is a file, named for its root key so that no later root endorses it.
- **The folder in which the command was first run is recorded**, since the anchors' timer runs elsewhere and `token.toml` is usually a relative path.
- **No error quotes the command.** It may hold a PIN, and a joining machine is shown the registrar's errors.

Without cgo, `kestrel-pkcs11` still builds, and says what it lacks. A release does not hold it, since releases are cross-built with no C compiler.
