//go:build unix

package coldstart

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const bucketPath = "/v1/buckets/load"

// object is a name that one client changes, so its history is linearizable if every read returns one of values.
type object struct {
	key string
	// values has the acknowledged content, and then that of a change whose outcome is unknown. Empty content means no object.
	values []string
}

// load overwrites, deletes and reads objects at all gateways.
type load struct {
	*clustertest.Cluster
	isStopped         atomic.Bool
	acknowledgedCount atomic.Int64
	clients           sync.WaitGroup
	objectsByClient   [4][]*object
}

func startLoad(c *clustertest.Cluster) *load {
	c.WaitForAnswer(0, http.MethodPut, bucketPath, nil)
	l := &load{Cluster: c}
	for clientIndex := range l.objectsByClient {
		l.clients.Go(func() { l.runClient(clientIndex) })
	}
	c.T.Cleanup(l.stop)
	l.waitForChanges()
	return l
}

func (l *load) stop() {
	l.isStopped.Store(true)
	l.clients.Wait()
}

func (l *load) runClient(clientIndex int) {
	random, objects := rand.New(rand.NewPCG(uint64(clientIndex), 0)), &l.objectsByClient[clientIndex]
	for ; !l.isStopped.Load(); time.Sleep(20 * time.Millisecond) {
		if len(*objects) == 0 || random.IntN(8) == 0 {
			*objects = append(*objects, &object{fmt.Sprintf("%d-%d", clientIndex, len(*objects)), []string{""}})
		}
		selected, gatewayIndex := (*objects)[random.IntN(len(*objects))], random.IntN(l.Options.GatewayCount)
		// A change whose outcome is unknown may take effect at any later time, so no other may follow it.
		if l.readObject(gatewayIndex, selected) == nil && len(selected.values) == 1 {
			l.changeObject(gatewayIndex, selected, random)
		}
	}
}

func (l *load) changeObject(gatewayIndex int, changed *object, random *rand.Rand) {
	method, value := http.MethodPut, fmt.Sprint(changed.key, " ", random.Uint64())
	if changed.values[0] != "" && random.IntN(3) == 0 {
		method, value = http.MethodDelete, ""
	}
	changed.values = append(changed.values, value)
	response, err := l.SendRequest(gatewayIndex, method, bucketPath+"/objects/"+changed.key, []byte(value))
	if err == nil && (response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent) {
		changed.values = changed.values[1:]
		l.acknowledgedCount.Add(1)
	}
}

// readObject returns an error if the gateway is unavailable. A wrong answer fails the test.
func (l *load) readObject(gatewayIndex int, read *object) error {
	response, err := l.SendRequest(gatewayIndex, http.MethodGet, bucketPath+"/objects/"+read.key, nil)
	if err != nil || response.StatusCode == http.StatusServiceUnavailable {
		return errors.Join(err, fmt.Errorf("object %s is unavailable: %s", read.key, response.Body))
	}
	value := string(response.Body)
	if response.StatusCode == http.StatusNotFound {
		value = ""
	}
	if offset := slices.Index(read.values, value); offset >= 0 {
		read.values = read.values[offset:]
	} else {
		l.T.Errorf("object %s has status %d and content %q at gateway %d; expected one of %q", read.key, response.StatusCode, value, gatewayIndex, read.values)
	}
	return nil
}

func (l *load) waitForChanges() {
	l.T.Helper()
	expected := l.acknowledgedCount.Load() + 40
	l.WaitUntil(func() error {
		if count := l.acknowledgedCount.Load(); count < expected {
			return fmt.Errorf("%d changes are acknowledged; expected %d", count, expected)
		}
		return nil
	})
}

// verifyObjects stops the load, and reads every object at a gateway.
func (l *load) verifyObjects(gatewayIndex int) {
	l.T.Helper()
	l.stop()
	for _, read := range slices.Concat(l.objectsByClient[:]...) {
		l.WaitUntil(func() error { return l.readObject(gatewayIndex, read) })
	}
}
