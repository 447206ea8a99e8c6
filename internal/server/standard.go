package server

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"example.com/kestrel/internal/api"
)

// The calls that gRPC's own tools and load balancers expect of any server.
const (
	healthProcedure     = "/" + grpchealth.HealthV1ServiceName + "/Check"
	reflectionProcedure = "/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo"
	// Many tools still ask only for this one.
	alphaReflectionProcedure = "/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo"
)

func isReflection(procedure string) bool {
	return procedure == reflectionProcedure || procedure == alphaReflectionProcedure
}

func handleStandardCalls(mux *http.ServeMux, ready func() error) {
	limit := connect.WithReadMaxBytes(maxHeaderBytes) // their requests hold only a name
	noGzip := connect.WithCompression("gzip", nil, nil)
	reflector := grpcreflect.NewStaticReflector(api.LogName, api.AdminName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, limit, noGzip))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, limit, noGzip))
	mux.Handle(grpchealth.NewHandler(readiness(ready), limit, noGzip))
}

// A readiness answers gRPC's health check as /readyz does.
type readiness func() error

func (ready readiness) Check(_ context.Context, req *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case req.Service != "" && req.Service != api.LogName && req.Service != api.AdminName:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the services are %s and %s", api.LogName, api.AdminName))
	case ready != nil && ready() != nil:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
