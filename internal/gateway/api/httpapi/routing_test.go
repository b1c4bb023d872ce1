package httpapi

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const routedHeader = owner.RoutedHeader + ": 1"

func TestOnlyRoutedReadsOfPopularBlockAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &memoryBackend{}
		path := backend.addFile(make([]byte, owner.BlockBytes+1))
		server := startServerOn(t, testutil.NewPipeListener(), Config{Backend: backend, GatewayID: 0xab})
		const rangeHeader, admittedCount = "Range: bytes=0-3999999", 7
		for range admittedCount {
			server.send("GET", path, "", 206, routedHeader, rangeHeader)
		}
		server.expectHeaders(server.send("GET", path, "", 421, routedHeader, rangeHeader),
			"X-Error-Code: popular_block", "X-Holdfast-Gateway: 00000000000000ab", "Cache-Control: no-store")
		server.send("GET", path, "", 206, rangeHeader)
		server.send("GET", path, "", 206, routedHeader, fmt.Sprintf("Range: bytes=%d-", owner.BlockBytes))
		time.Sleep(maxBlockDebt)
		server.send("GET", path, "", 206, routedHeader, rangeHeader)
	})
}

func TestSlowGatewayStillServesUnroutedReads(t *testing.T) {
	var isSlow atomic.Bool
	backend := &memoryBackend{}
	path := backend.addFile([]byte("content"))
	server := startServer(t, Config{Backend: backend, IsSlow: isSlow.Load})
	server.send("GET", "/healthz", "", 200)
	isSlow.Store(true)
	server.expectHeaders(server.send("HEAD", "/healthz", "", 503), "X-Error-Code: slow_gateway")
	server.expectHeaders(server.send("GET", path, "", 421, routedHeader), "X-Error-Code: slow_gateway")
	server.send("GET", path, "", 200)
}
