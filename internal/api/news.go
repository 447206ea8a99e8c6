package api

import "time"

// NewsHeader, with the value 1, asks for news on an append stream: see AppendStreamResponse.members.
const NewsHeader = "Kestrel-News"

// QuietHeartbeat is the longest that an idle append stream stays silent, if its caller has said that it is quiet.
const QuietHeartbeat = 15 * time.Second

// QuietLifeInterval is [LifeInterval] for a quiet caller whose entries have waited for so long.
// Thousands may wait out one outage, and each then gets some fifteen signs of life in ten seconds, in place of 400.
func QuietLifeInterval(waited time.Duration) time.Duration {
	const signs = 4 // in as long again as the entries have waited
	return min(max(waited/signs, signs*LifeInterval), Heartbeat)
}

const (
	// EndorseEvery is how often a node has its membership endorsed, while its hospital's clients call it.
	EndorseEvery = 5 * time.Second
	// EndorsementLasts is how long a client takes its own node's word, after other nodes last said that it is a member.
	EndorsementLasts = 15 * time.Second
)
