package api

// IncarnationHeader, in the answer to Members, is the incarnation of the process that answers, in decimal.
// A vouch is for that process alone.
const IncarnationHeader = "Kestrel-Incarnation"
