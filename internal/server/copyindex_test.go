package server_test

import (
	"context"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/server"
)

type copiedIndex struct{ server.Index }

func (copiedIndex) CopyIndex(context.Context, *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
	return &api.CopyIndexResponse{From: 7}, nil
}

func TestOnlyANodeOfTheSameHospitalCopiesAnIndex(t *testing.T) {
	n := start(t, func(c *server.Config) { c.Index = copiedIndex{} })
	n.as(enrol.Identity{Node: true}, false).post("Log/CopyIndex", "{}", 200, `"from":"7"`)
	n.as(enrol.Identity{Node: true}, false).post("Log/CopyIndex", `{"digests":true}`, 403, "not copied")
	n.as(enrol.Identity{Reader: true, Writer: true, Operator: true}, false).post("Log/CopyIndex", "{}", 403)
	foreign := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "n9", Hospital: "south", Node: true})
	n.with(foreign, false).post("Log/CopyIndex", "{}", 403, "own hospital")
}

func (copiedIndex) IndexBucket(context.Context, *api.IndexBucketRequest) (*api.IndexBucketResponse, error) {
	return &api.IndexBucketResponse{More: true}, nil
}

func TestAnyNodeAndNoClientIsGivenABucketOfTheIndex(t *testing.T) {
	n := start(t, func(c *server.Config) { c.Index = copiedIndex{} })
	scoped := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "n9", Hospital: "south", Node: true, Scoped: true})
	n.with(scoped, false).post("Log/IndexBucket", "{}", 200, `"more":true`)
	n.as(enrol.Identity{Reader: true, Writer: true, Operator: true}, false).post("Log/IndexBucket", "{}", 403)
}

type copiedCharts struct{ server.Charts }

func (copiedCharts) CopyCharts(context.Context, *api.CopyChartsRequest) (*api.CopyChartsResponse, error) {
	return &api.CopyChartsResponse{High: 7}, nil
}

func TestOnlyANodeOfTheSameHospitalCopiesCharts(t *testing.T) {
	n := start(t, func(c *server.Config) { c.Charts = copiedCharts{} })
	n.as(enrol.Identity{Node: true}, false).post("Log/CopyCharts", "{}", 200, `"high":"7"`)
	n.as(enrol.Identity{Reader: true, Writer: true, Operator: true}, false).post("Log/CopyCharts", "{}", 403)
	foreign := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "n9", Hospital: "south", Node: true})
	n.with(foreign, false).post("Log/CopyCharts", "{}", 403, "own hospital")
}
