package api

// SyncsHeader, on an append or an append stream, says that the client syncs each commit to a folder of its own before it acts on it.
const SyncsHeader = "Kestrel-Syncs"
