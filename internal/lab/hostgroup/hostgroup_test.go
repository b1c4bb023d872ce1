package hostgroup

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
)

// runHosts runs steps on one host for each fingerprint, and returns their errors.
func runHosts(t *testing.T, fingerprints []string, steps func(ctx context.Context, group *Group, index int) error) []error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
	var hosts sync.WaitGroup
	results := make([]error, len(fingerprints))
	for index, fingerprint := range fingerprints {
		hosts.Go(func() {
			ctx, cancel := context.WithCancelCause(t.Context())
			defer cancel(nil)
			group, err := Join(ctx, Options{Address: listener.Addr().String(), Index: index, Count: len(results), Fingerprint: fingerprint, OnFailure: cancel})
			if err == nil {
				err = steps(ctx, group, index)
				group.Leave(err)
			}
			results[index] = err
		})
	}
	hosts.Wait()
	return results
}

func TestHostsExchangeValuesInOrder(t *testing.T) {
	results := runHosts(t, make([]string, 4), func(ctx context.Context, group *Group, index int) error {
		values, gatherErr := Gather(ctx, group, index)
		slices.Reverse(values)
		value, err := Scatter(ctx, group, func(index int) int { return values[index] })
		if value != 3-index {
			t.Errorf("host %d received %d; expected %d", index, value, 3-index)
		}
		return errors.Join(gatherErr, err, group.WaitForAll(ctx))
	})
	if err := errors.Join(results...); err != nil {
		t.Error(err)
	}
}

func TestEveryHostLearnsTheCauseOfAFailure(t *testing.T) {
	for expected, fingerprints := range map[string][]string{"disk is full": {"", "", ""}, "options of host 1 differ": {"a", "b"}} {
		for index, err := range runHosts(t, fingerprints, func(ctx context.Context, group *Group, index int) error {
			if index == 2 {
				return errors.New("disk is full")
			}
			return group.WaitForAll(ctx)
		}) {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("host %d: error is %v; expected %q", index, err, expected)
			}
		}
	}
}
