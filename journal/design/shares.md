# Shares of the recovery key

The recovery key was one file. Its thief could discard entries, its loss ended every recovery, and genesis fixes it for good. The guide's "two safe places" traded one risk for the other.

## The default

`consortium found --dir DIR --name NAME` had to go on working with no new flag.

| Option | Verdict |
|---|---|
| Split only with `--custodians` | Whoever follows the guide gets the weak form, and a later split cannot recall the file's copies |
| Write the shares and the whole key | The file that was to go stays, and gets into the folder's backups |
| Require `--custodians` | Breaks the guide's first command |
| **Three of five, named `custodian-1` to `-5`** | Chosen. The command is the same, and a user who moves the whole folder `shares` offline is as safe as before |

The cost is that a script which moves `recovery-key.pem` fails, loudly and at founding. The changelog has the step. `recover` with no flag still finds the key where `found` left it, and `invite` warns while it is there.
A `dev` cluster keeps a whole key: all its keys are in one folder anyway, and the runbook's drill names that file.
With custodians and no `--need`, a majority is needed. One is refused, since every file would then hold the key.

## Checking a share alone

The plan was Feldman's commitments, from `circl/secretsharing`. Version 1.7.0 deprecates them for new systems, and keeps plain Shamir.
It deprecates Ristretto255 too, against quantum computers. Only its field of scalars is used here, which has no such weakness.
Commitments guard against a dishonest dealer, and this dealer has the key anyway. So each share lists the SHA-256 of every custodian's value, which is a random scalar of 252 bits, and a fingerprint covers that list and the sealed key.
Damage shows with no other input. A forgery shows against the fingerprint that was printed, and in any case when the opened key is compared with genesis.

The shares are of a random scalar that seals the key, so any secret can be split. The library panics at a repeated share, so repeats are refused first.
A join refuses if any file is bad, even when enough are sound: otherwise a custodian's loss would go unseen.

## The file

`encoding/pem` refuses a block that mail has quoted, indented or joined into one line. So the reader drops spaces, dashes and `>`, none of which is in base64, and the hashes judge the rest.
Of 23 ways to save one share, 22 gave the same result. The other was an empty file, which is refused by name.

The key is now opened before a recovery searches the survivors. A missing share used to be found only after that search.
