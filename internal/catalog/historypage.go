package catalog

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// ReadHistoryPage returns the encoded observations after cursor, until they reach maxBytes. An empty cursor is the start.
func ReadHistoryPage(reader pebble.Reader, cursor []byte, maxBytes int) (*wire.HistoryPage, error) {
	prefix := makeKey(prefixHistory)
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: slices.Concat(prefix, cursor, []byte{0}), UpperBound: makeKey(prefixHistory + 1)})
	if err != nil {
		return nil, err
	}
	page := &wire.HistoryPage{Cursor: cursor}
	for page.HasMore = iterator.First(); page.HasMore && maxBytes > 0; page.HasMore = iterator.Next() {
		observation := bytes.Clone(iterator.Value())
		page.Observations, page.Cursor = append(page.Observations, observation), bytes.Clone(iterator.Key()[len(prefix):])
		maxBytes -= len(observation)
	}
	return page, errors.Join(iterator.Error(), iterator.Close())
}
