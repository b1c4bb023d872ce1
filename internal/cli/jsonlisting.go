package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/scratch"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// jsonListing prints the entries of a listing and then its common prefixes, in constant memory.
type jsonListing[Item any] struct {
	entries  *cliutil.JSONList[Item]
	prefixes scratch.Table
}

// newJSONListing takes the name of the entries' array. The caller defers close.
func newJSONListing[Item any](command *cobra.Command, field string) *jsonListing[Item] {
	return &jsonListing[Item]{entries: cliutil.NewJSONList[Item](command, field)}
}

func (l *jsonListing[Item]) addPage(entries []Item, prefixes []string) error {
	for _, prefix := range prefixes {
		l.prefixes.Set(prefix, nil)
	}
	return cmp.Or(l.entries.PrintItems(entries), l.prefixes.GetError())
}

// finish does nothing without --json.
func (l *jsonListing[Item]) finish() error {
	if err := cmp.Or(l.entries.PrintLastArray("prefixes", l.prefixes.ListKeys), l.prefixes.GetError()); err != nil {
		return err
	}
	return l.entries.Finish(struct{}{})
}

func (l *jsonListing[Item]) close() {
	l.entries.Close()
	_ = l.prefixes.Close() // A failure leaves a temporary directory.
}
