package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// startOverloadedGateway refuses the first two attempts of every request, and has the object testContent under every name.
func startOverloadedGateway(t *testing.T) (url string, countChanges func() int) {
	var mutex sync.Mutex
	attemptCounts, changeCount := map[string]int{}, 0
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		// An attempt with another idempotency key starts a new count.
		subject := fmt.Sprint(request.Method, request.URL, request.Header.Get("Idempotency-Key"))
		if attemptCounts[subject]++; attemptCounts[subject] <= 2 {
			writer.Header().Set(client.ErrorCodeHeader, "overloaded")
			http.Error(writer, `{"code":"overloaded","message":"saturated"}`, http.StatusServiceUnavailable)
			return
		}
		if request.Header.Get("Idempotency-Key") != "" && request.URL.Path != "/v1/buckets/family" {
			changeCount++
		}
		writer.Header().Set(client.SHA256Header, testHash)
		fmt.Fprintf(writer, `{"sha256":%q,"size":%d}`, testHash, len(testContent))
	}))
	t.Cleanup(server.Close)
	return server.URL, func() int {
		mutex.Lock()
		defer mutex.Unlock()
		return changeCount
	}
}

func TestChangesOfSingleKeysFinishInOverload(t *testing.T) {
	for _, arguments := range [][]string{
		{"mv", "family/a", "family/b"}, {"cp", "family/a", "family/b"}, {"cp", testHash, "family/b"}, {"undelete", "family/a"},
		{"rm", "family/a"}, {"rm", testHash}, {"rm", "--purge", "family/a"},
	} {
		t.Run(fmt.Sprintf("%.12s", arguments), func(t *testing.T) {
			t.Parallel()
			url, countChanges := startOverloadedGateway(t)
			runCommand(t, cliutil.ExitSuccess, append(arguments, "--gateway", url, "--token", "secret", "--attempts", "1")...)
			if count := countChanges(); count != 1 {
				t.Errorf("the gateway has received %d changes; expected 1", count)
			}
		})
	}
}
