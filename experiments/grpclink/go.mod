module github.com/selwyn-commons/holdfast/experiments/grpclink

go 1.26.8

require (
	github.com/selwyn-commons/holdfast v0.0.0
	google.golang.org/grpc v1.85.0
)

require (
	github.com/gofrs/flock v0.13.2 // indirect
	golang.org/x/net v0.60.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
	golang.org/x/text v0.45.0 // indirect
	google.golang.org/genproto/googleapis/rpc v0.0.0-20260817212433-ac3dfec99bb1 // indirect
	google.golang.org/protobuf v1.36.12 // indirect
)

replace github.com/selwyn-commons/holdfast => ../..
