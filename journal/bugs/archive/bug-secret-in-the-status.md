# The bucket's secret reached other hospitals

**Found by** a check against other projects' reports (Q07, Q08).

**How it showed.** A secret landed on a line of its own in a node's credentials file. It was then in that node's log, and in the status of another hospital's `monitor` key. A secret with a `#` was cut there.

**Cause.** The S3 client reads the AWS files with a general parser. Its errors quote the line, and it finds comments, quotes and continuations inside values.

| Option | Result |
|---|---|
| Leave the parser's error out | No leak, but no line's number, and secrets are still cut |
| Call that parser with other options | It still takes backquotes and triple quotes away, and its errors give no number |
| **A parser of twenty lines** | Values as written, and errors with only a file and a number |

**Fix.** That parser also gives the endpoint, now from either file. A profile with `credential_process` or SSO is still left to the S3 client, whose error is dropped.

**The same kind.** Each command that takes an address or a file of settings was given a password, or a credentials file.

| Leak | Now |
|---|---|
| `audit`, `verify` and any unknown command repeated an address with its password, `audit` in its JSON too | A command's error hides the password of each of its arguments |
| `--profile` and `--config` quoted the first word of a value that had no quotes | An error of syntax gives a line and a column |
| A password with `&` in `endpoint=` was named as an unknown setting | Only a short word that has a value is named |
| `--kafka` quoted a broker with a password, and `--base-url` would have put one in answers | Both are refused |

Keys, invitations, `--secret-file` and webhooks' addresses were read, and quote nothing.

**Cost.** Quotes around a value, or a comment after it, are now part of the value.

**Tests.** `TestNoErrorQuotesAnAWSFile`, `TestASecretIsTakenAsWritten`, `TestNoMessageRepeatsASecret`.
