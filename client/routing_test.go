package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const mockGatewayCount = 5

// mockCluster serves one file from gateways with the IDs 1 to mockGatewayCount, in memory and on a fake clock.
type mockCluster struct {
	t       *testing.T
	content []byte
	digest  [32]byte
	options Options

	mutex sync.Mutex
	// interceptRequest, if not nil, returns whether it has answered the request.
	interceptRequest func(owner.GatewayID, http.ResponseWriter, *http.Request) bool
	// servers has the gateway that last served each offset.
	servers map[int64]owner.GatewayID
}

func runWithMockCluster(t *testing.T, size int, test func(*testing.T, *mockCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &mockCluster{t: t, content: make([]byte, size), servers: map[int64]owner.GatewayID{}}
		_, _ = rand.NewChaCha8([32]byte{}).Read(c.content)
		c.digest = sha256.Sum256(c.content)
		listeners := map[string]net.Listener{}
		for id := owner.GatewayID(1); id <= mockGatewayCount; id++ {
			address, listener := fmt.Sprintf("gateway-%d.test:80", id), testutil.NewPipeListener()
			listeners[address], c.options.Gateways = listener, append(c.options.Gateways, "http://"+address)
			server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { c.serveRequest(id, writer, request) })}
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(func() { _ = server.Close() })
		}
		c.options.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return testutil.DialListener(ctx, listeners[address])
		}}}
		test(t, c)
	})
}

func (c *mockCluster) serveRequest(id owner.GatewayID, writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(owner.GatewayHeader, id.String())
	c.mutex.Lock()
	interceptRequest := c.interceptRequest
	c.mutex.Unlock()
	if interceptRequest != nil && interceptRequest(id, writer, request) || request.Method == http.MethodHead {
		return
	}
	var offset int64
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
	c.mutex.Lock()
	c.servers[offset] = id
	c.mutex.Unlock()
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(c.content))
}

func (c *mockCluster) setInterceptor(interceptRequest func(owner.GatewayID, http.ResponseWriter, *http.Request) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interceptRequest = interceptRequest
}

func (c *mockCluster) newClient() *Client {
	client, err := New(c.options)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *mockCluster) rankIDs(offset int64) []owner.GatewayID {
	key, ids := owner.ComputeKey(c.digest, offset), []owner.GatewayID{1, 2, 3, 4, mockGatewayCount}
	slices.SortFunc(ids, func(a, b owner.GatewayID) int {
		return cmp.Compare(owner.ComputeScore(key, b), owner.ComputeScore(key, a))
	})
	return ids
}

// readFile returns the gateway that served the first range, and the duration.
func (c *mockCluster) readFile(client *Client) (owner.GatewayID, time.Duration) {
	c.t.Helper()
	var output bytes.Buffer
	start := time.Now()
	if size, err := client.Get(c.t.Context(), fmt.Sprintf("%x", c.digest), &output); err != nil || size != int64(len(c.content)) || !bytes.Equal(output.Bytes(), c.content) {
		c.t.Fatalf("Get returned %d, %v; expected the %d bytes of the content", size, err, len(c.content))
	}
	return c.servers[0], time.Since(start)
}

func refuseRead(writer http.ResponseWriter, status int, code string) bool {
	writer.Header().Set(ErrorCodeHeader, code)
	writer.WriteHeader(status)
	return true
}

func TestEachRangeIsReadFromItsOwner(t *testing.T) {
	for _, size := range []int{1, rangeBytes, 3*owner.BlockBytes + 1} {
		runWithMockCluster(t, size, func(t *testing.T, c *mockCluster) {
			c.readFile(c.newClient())
			for offset := int64(0); offset < int64(size); offset += rangeBytes {
				if actual, expected := c.servers[offset], c.rankIDs(offset)[0]; actual != expected {
					t.Errorf("offset %d of %d came from gateway %v; expected %v", offset, size, actual, expected)
				}
			}
		})
	}
}

func TestGetReadsEmptyFile(t *testing.T) {
	runWithMockCluster(t, 0, func(t *testing.T, c *mockCluster) {
		c.setInterceptor(func(_ owner.GatewayID, writer http.ResponseWriter, _ *http.Request) bool {
			return refuseRead(writer, http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable")
		})
		c.readFile(c.newClient())
		if _, err := c.newClient().Get(t.Context(), testHash, io.Discard); err == nil {
			t.Error("Get accepted an empty body for another hash")
		}
	})
}

func TestGetRangeCrossesBlocksAndEndsWithFile(t *testing.T) {
	const size = owner.BlockBytes + 100
	runWithMockCluster(t, size, func(t *testing.T, c *mockCluster) {
		for _, bounds := range [][2]int64{{owner.BlockBytes - 1, 2}, {5, 2 * size}, {size - 1, 7}} {
			var output bytes.Buffer
			count, err := c.newClient().GetRange(t.Context(), fmt.Sprintf("%x", c.digest), bounds[0], bounds[1], &output)
			if expected := c.content[bounds[0]:min(bounds[0]+bounds[1], size)]; err != nil || count != int64(len(expected)) || !bytes.Equal(output.Bytes(), expected) {
				t.Errorf("offset and length %v returned %d, %v; expected %d bytes of the content", bounds, count, err, len(expected))
			}
		}
	})
}

func TestReadMovesToNextRankedGatewayAndReturns(t *testing.T) {
	for name, serveFault := range map[string]http.HandlerFunc{
		"killed": abortConnection,
		"paused": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"refusing": func(writer http.ResponseWriter, _ *http.Request) {
			refuseRead(writer, http.StatusMisdirectedRequest, owner.CodeSlow)
		},
		"slow_during_read": func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				<-request.Context().Done()
			}
			refuseRead(writer, http.StatusServiceUnavailable, owner.CodeSlow)
		},
		"cut_off_during_read": func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				<-request.Context().Done()
			}
			refuseRead(writer, http.StatusServiceUnavailable, owner.CodeCutOff)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 1000, func(t *testing.T, c *mockCluster) {
				client, ranked := c.newClient(), c.rankIDs(0)
				c.readFile(client)
				c.setInterceptor(func(id owner.GatewayID, writer http.ResponseWriter, request *http.Request) bool {
					if id == ranked[0] {
						serveFault(writer, request)
					}
					return id == ranked[0]
				})
				for _, maxDuration := range []time.Duration{400 * time.Millisecond, 0} {
					if id, duration := c.readFile(client); id != ranked[1] || duration > maxDuration {
						t.Errorf("gateway %v answered after %v; expected %v within %v", id, duration, ranked[1], maxDuration)
					}
				}
				c.setInterceptor(nil)
				time.Sleep(defaultProbeInterval + recheckInterval)
				c.readFile(client)
				synctest.Wait()
				if id, _ := c.readFile(client); id != ranked[0] {
					t.Errorf("gateway %v answered after the recovery; expected %v", id, ranked[0])
				}
			})
		})
	}
}

func TestReadStaysWhenEveryGatewayIsDelayed(t *testing.T) {
	runWithMockCluster(t, 1000, func(t *testing.T, c *mockCluster) {
		client := c.newClient()
		c.readFile(client)
		const delay = 2 * time.Second
		c.setInterceptor(func(owner.GatewayID, http.ResponseWriter, *http.Request) bool { time.Sleep(delay); return false })
		if id, duration := c.readFile(client); id != c.rankIDs(0)[0] || duration != delay {
			t.Errorf("gateway %v answered after %v; expected the owner after %v", id, duration, delay)
		}
		time.Sleep(delay)
	})
}

func TestOneShotReadsSpreadOverGateways(t *testing.T) {
	for name, interceptRequest := range map[string]func(owner.GatewayID, http.ResponseWriter, *http.Request) bool{
		"popular_block": func(_ owner.GatewayID, writer http.ResponseWriter, request *http.Request) bool {
			return request.Header[owner.RoutedHeader] != nil && refuseRead(writer, http.StatusMisdirectedRequest, owner.CodePopular)
		},
		"one_upgraded_gateway": func(id owner.GatewayID, writer http.ResponseWriter, _ *http.Request) bool {
			if id != 1 {
				writer.Header().Del(owner.GatewayHeader)
			}
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 1000, func(t *testing.T, c *mockCluster) {
				c.setInterceptor(interceptRequest)
				readCounts := map[owner.GatewayID]int{}
				for index := range 200 {
					if name == "one_upgraded_gateway" {
						c.content[0] = byte(index)
						c.digest = sha256.Sum256(c.content)
					}
					id, _ := c.readFile(c.newClient())
					synctest.Wait()
					readCounts[id]++
				}
				if len(readCounts) != mockGatewayCount {
					t.Errorf("reads by gateway are %v; expected some at each", readCounts)
				}
			})
		})
	}
}

func TestSingleURLGetsNoProbeAndNoRoutedHeader(t *testing.T) {
	runWithMockCluster(t, 1000, func(t *testing.T, c *mockCluster) {
		c.options.Gateways = c.options.Gateways[:1]
		c.setInterceptor(func(_ owner.GatewayID, _ http.ResponseWriter, request *http.Request) bool {
			if request.Method != http.MethodGet || request.Header[owner.RoutedHeader] != nil {
				t.Errorf("received %s with %v; expected a plain GET", request.Method, request.Header)
			}
			return false
		})
		c.readFile(c.newClient())
	})
}

func TestSilentGatewayIsAwaitedWhileNoOtherAnswers(t *testing.T) {
	const delay = 8 * defaultProbeInterval
	for _, gatewayCount := range []int{1, mockGatewayCount} {
		runWithMockCluster(t, 1000, func(t *testing.T, c *mockCluster) {
			c.options.Gateways = c.options.Gateways[:gatewayCount]
			c.setInterceptor(func(_ owner.GatewayID, _ http.ResponseWriter, request *http.Request) bool {
				return !syncutil.Sleep(request.Context(), delay)
			})
			if _, duration := c.readFile(c.newClient()); duration > delay+maxDiscoveryWait {
				t.Errorf("the read with %d gateways took %v; expected at most %v", gatewayCount, duration, delay+maxDiscoveryWait)
			}
		})
	}
}

func TestPermanentlySilentGatewayTimesOut(t *testing.T) {
	runWithMockCluster(t, 1000, func(t *testing.T, c *mockCluster) {
		c.options.Gateways = c.options.Gateways[:1]
		c.setInterceptor(func(_ owner.GatewayID, _ http.ResponseWriter, request *http.Request) bool {
			return !syncutil.Sleep(request.Context(), time.Hour)
		})
		start := time.Now()
		if _, err := c.newClient().GetStatus(t.Context()); !errors.Is(err, ErrUnavailable) || time.Since(start) > time.Minute {
			t.Errorf("GetStatus returned %v after %v; expected ErrUnavailable within a minute", err, time.Since(start))
		}
	})
}

func TestWriteLeavesSilentGatewayForResponsiveOne(t *testing.T) {
	runWithMockCluster(t, 1000, func(t *testing.T, c *mockCluster) {
		c.setInterceptor(func(id owner.GatewayID, _ http.ResponseWriter, request *http.Request) bool {
			return id == 1 && !syncutil.Sleep(request.Context(), time.Hour)
		})
		client, start := c.newClient(), time.Now()
		client.nextIndex.Store(mockGatewayCount - 1)
		if err := client.Delete(t.Context(), testHash); err != nil || time.Since(start) != 2*defaultProbeInterval {
			t.Errorf("Delete returned %v after %v; expected nil after %v", err, time.Since(start), 2*defaultProbeInterval)
		}
	})
}

func FuzzParseFileSize(f *testing.F) {
	f.Add("bytes 5-9/10", uint32(5))
	f.Add("bytes 0-9/*", uint32(0))
	f.Fuzz(func(t *testing.T, contentRange string, offset uint32) {
		if size, err := parseFileSize(contentRange, int64(offset)); err == nil && size <= int64(offset) {
			t.Errorf("size is %d; expected more than offset %d", size, offset)
		}
	})
}
