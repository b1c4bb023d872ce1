package httpbody

import (
	"net/http"
	"sync"
	"time"
)

const (
	// InterimInterval is below the 60 s for which boto3 and nginx wait for a byte. Older Go clients accept five interim
	// responses, which thus cover rclone's timeout of five minutes.
	InterimInterval = 50 * time.Second
	// minInterimBytes spares small reads the timer. An uplink of 200 kbit/s delivers that much within InterimInterval.
	minInterimBytes = 1 << 20
)

// StartInterimResponses keeps a client from timing out while a response of byteCount bytes, or of an unknown length if
// that is negative, is being verified. The caller must not use writer until it has called stop.
//
// The status is 100 because Python takes any other for the final one.
func StartInterimResponses(writer http.ResponseWriter, request *http.Request, byteCount int64) (stop func()) {
	if (byteCount >= 0 && byteCount < minInterimBytes) || !request.ProtoAtLeast(1, 1) {
		return func() {}
	}
	interim := &interimSender{writer: writer, isHTTP1: request.ProtoMajor == 1}
	interim.mutex.Lock()
	defer interim.mutex.Unlock()
	interim.timer = time.AfterFunc(InterimInterval, interim.sendResponse)
	return interim.stopResponses
}

// interimSender needs no goroutine until its first response, which few reads reach.
type interimSender struct {
	writer  http.ResponseWriter
	isHTTP1 bool

	mutex              sync.Mutex
	timer              *time.Timer
	hasSent, isStopped bool
}

func (s *interimSender) sendResponse() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.hasSent = true
		s.writer.WriteHeader(http.StatusContinue)
		s.timer.Reset(InterimInterval)
	}
}

func (s *interimSender) stopResponses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.timer.Stop()
	// After an interim response, nginx relays this connection's bytes until it closes.
	if s.hasSent && s.isHTTP1 {
		s.writer.Header().Set("Connection", "close")
	}
}
