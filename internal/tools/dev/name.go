package dev

// ConsortiumName is in the root certificate of every development cluster, and tells one from a real consortium.
const ConsortiumName = "Kestrel development cluster"
