package load

import (
	"net/http"
	"testing"
	"time"
)

func TestDeleteIsCheckedByARead(t *testing.T) {
	for name, test := range map[string]struct {
		status             int
		removesFile        bool
		expectedCause      string
		expectedViolations int64
	}{
		"confirmed":    {http.StatusNoContent, true, "", 0},
		"pending":      {http.StatusAccepted, false, "status_202", 0},
		"still served": {http.StatusNoContent, false, causeViolation, 1},
	} {
		gateway := &mockGateway{deleteStatus: test.status, removesDeletedFiles: test.removesFile}
		generator, _ := runLoad(t, newTestOptions(gateway.startServer(t)))
		deleted, _ := generator.ranking.removeFile()
		result := generator.deleteFile(deleted)
		// A read that was scheduled before the delete may get either answer.
		if read := generator.readFile(deleted, time.Now().Add(time.Minute)); read.cause != "" {
			t.Errorf("%s: a concurrent read failed with %+v", name, read)
		}
		if violations := generator.GetViolations(); result.cause != test.expectedCause || violations.ViolationCount != test.expectedViolations {
			t.Errorf("%s: the result is %+v with violations %+v; expected cause %q and %d", name, result, violations, test.expectedCause, test.expectedViolations)
		}
	}
}

func TestNameShareIsSpreadEvenly(t *testing.T) {
	generator, namedCount := &Generator{options: Options{NameShare: 0.25}}, 0
	for index := range uint64(100) {
		if generator.isNamed(index) {
			namedCount++
		}
		if expected := int(index+1) / 4; namedCount != expected {
			t.Fatalf("%d of the first %d files have names; expected %d", namedCount, index+1, expected)
		}
	}
}
