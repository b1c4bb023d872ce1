package admission

import (
	"fmt"
	"os"
)

// Marker is a byte that travels through a pipe, and therefore through the network poller. A timer or a yield would
// bypass the sockets that are ready but not yet polled. Windows does not poll pipes, so there it measures only the run queues.
type Marker struct{ reader, writer *os.File }

// NewMarker returns a marker, which the caller closes.
func NewMarker() (*Marker, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create admission pipe: %w", err)
	}
	return &Marker{reader: reader, writer: writer}, nil
}

// AwaitRoundTrip is a Config.AwaitMarker. After Close it returns at once, so that every request is admitted.
func (m *Marker) AwaitRoundTrip() {
	// The write runs once this goroutine waits in the poller, or earlier if a processor is idle.
	go func() { _, _ = m.writer.Write([]byte{0}) }()
	_, _ = m.reader.Read(make([]byte, 1))
}

// Close releases the pipe.
func (m *Marker) Close() {
	_ = m.writer.Close()
	_ = m.reader.Close()
}
