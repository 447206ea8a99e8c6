package api

import "errors"

// RecordKeyPrefix begins the keys of consumers' records, and of bridges' notes. It has a blank, which no bridge allows in a patient's identifier.
const RecordKeyPrefix = "kestrel-consumer "

// ErrRecordKey refuses such a key to a writer that may not read. That could run no consumer, and yet could move one's place.
var ErrRecordKey = errors.New(`a key that begins with "` + RecordKeyPrefix + `" is a consumer's, so its writer needs the right reader too`)
