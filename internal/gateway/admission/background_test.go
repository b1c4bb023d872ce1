package admission

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestBackgroundWriterSlowsOnlyWhileGatewayIsBusy(t *testing.T) {
	for name, setBusy := range map[string]func(c *Controller, isBusy bool){
		"waiting request": func(c *Controller, isBusy bool) {
			if c.classes[ClassRead].queue = nil; isBusy {
				c.classes[ClassRead].queue = make(queue, 1)
			}
		},
		"congested network": func(c *Controller, isBusy bool) {
			if c.networkLimit.current.Store(nil); isBusy {
				c.networkLimit.current.Store(&congestion{endsAt: time.Now().Add(time.Hour)})
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var output bytes.Buffer
			c, part := NewController(Config{}), make([]byte, busyBackgroundRate/16)
			writer := c.NewBackgroundWriter(t.Context(), &output)
			// The third period starts within busyMemory of the second one's last write.
			for index, expected := range []time.Duration{0, 2 * time.Second, busyMemory - time.Second/16, 0} {
				setBusy(c, index == 1)
				startTime := time.Now()
				output.Reset()
				for range 32 {
					_, _ = writer.Write(part) // The length below shows a failure.
				}
				if duration := time.Since(startTime); duration != expected || output.Len() != 32*len(part) {
					t.Errorf("%s: period %d wrote %d bytes in %v; expected all in %v", name, index, output.Len(), duration, expected)
				}
			}
		})
	}
}
