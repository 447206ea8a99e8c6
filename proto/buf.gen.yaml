# Run by `go generate ./internal/api`, from that folder. The plugins' versions
# are those of the libraries in go.mod.
version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: .
    opt: module=example.com/kestrel/internal/api
  - local: [go, run, connectrpc.com/connect/cmd/protoc-gen-connect-go]
    out: .
    opt: [module=example.com/kestrel/internal/api, package_suffix, simple]
