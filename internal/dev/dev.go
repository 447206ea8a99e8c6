package dev

import (
	"context"
	"errors"
	"time"
)

// Options say what cluster to make.
type Options struct {
	Dir    string
	Binary string // a program with `node run`; empty means this one

	Acceptors, Spares, Replicas int
	Retain                      int64
	Archive                     string
	ReplaceAfter                time.Duration

	DieWithParent bool
}

type Cluster struct{}

type Node struct {
	Name       string `json:"name"`
	PID        int    `json:"pid"`
	Config     string `json:"config"`
	DataDir    string `json:"data_dir"`
	ClientURL  string `json:"client_url"`
	MetricsURL string `json:"metrics_url"`
	LogFile    string `json:"log_file"`
}

var errSoon = errors.New("not written yet")

func Up(ctx context.Context, o Options) (*Cluster, error)       { return nil, errSoon }
func Open(dir string) (*Cluster, error)                         { return nil, errSoon }
func (c *Cluster) Nodes() ([]Node, error)                       { return nil, errSoon }
func (c *Cluster) Start(ctx context.Context, name string) error { return errSoon }
func (c *Cluster) Stop(name string) error                       { return errSoon }
func (c *Cluster) Kill(name string) error                       { return errSoon }
func (c *Cluster) Add(ctx context.Context) (Node, error)        { return Node{}, errSoon }
func (c *Cluster) Down() error                                  { return errSoon }
func (c *Cluster) WaitHealthy(ctx context.Context) error        { return errSoon }
func (c *Cluster) ProfilePath() string                          { return "" }
func (c *Cluster) GenesisPath() string                          { return "" }
func (c *Cluster) ProfileFor(hospital string) (string, error)   { return "", errSoon }
