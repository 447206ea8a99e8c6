// Package e2e tests replacement and failure on real processes, sockets and disks.
//
// Every test runs under load. It passes only if every append that fell due was
// acknowledged, a live reader agreed with each, and the whole log still reads
// back the same at the end. To keep the nodes' logs, run go test with -artifacts.
package e2e
