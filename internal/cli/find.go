package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/glob"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

type findFlags struct {
	client.SearchOptions
	hash    string
	pattern glob.Pattern
}

func newFindCommand() *cobra.Command {
	f := &findFlags{}
	command := newClientCommand(&cobra.Command{
		Use:   "find [BUCKET[/PREFIX]]",
		Short: "Find keys by pattern, SHA-256 or date",
		Long: `List the keys that meet every condition, in all buckets that the credential may list, or under one prefix.

A pattern has the wildcards *, ? and [...], and ignores letter case. It matches the end of a key after a slash, or with a
leading slash the whole key. A time is a year, a month, a date or a date with a time of day, and means its start.`,
		Example: `  holdfast find --name '*wedding*.jpg'
  holdfast find family --modified-since 1998 --modified-before 1999
  holdfast find --sha256 "$(sha256sum < photo.jpg | cut -d ' ' -f 1)"`,
		SuggestFor: []string{"search"},
		Args:       cobra.MaximumNArgs(1),
	}, f.findObjects, completeName)
	flags := command.Flags()
	flags.Func("name", "a `PATTERN` for the key; quote it for the shell", func(text string) (err error) {
		if f.Pattern != "" {
			return errors.New("the flag is repeated; expected one pattern")
		}
		f.Pattern = text
		f.pattern, err = glob.Compile(text)
		return err
	})
	flags.Func("sha256", "the content's `SHA256`", func(text string) error {
		if f.hash = strings.ToLower(text); !isHash(text) {
			return errors.New("expected 64 hexadecimal digits")
		}
		return nil
	})
	addTimeFlag := func(name string, value *time.Time, usage string) {
		flags.Func(name, usage, func(text string) (err error) {
			*value, err = parsePeriodStart(text, time.Local)
			return err
		})
	}
	addTimeFlag("stored-since", &f.StoredSince, "only keys written at or after `TIME`")
	addTimeFlag("stored-before", &f.StoredBefore, "only keys written before `TIME`")
	addTimeFlag("modified-since", &f.ModifiedSince, "only files whose modification time, as ls shows it, is `TIME` or later")
	addTimeFlag("modified-before", &f.ModifiedBefore, "only files whose modification time is before `TIME`")
	return command
}

// parsePeriodStart is parseTime, and also accepts a time without its last fields.
func parsePeriodStart(text string, location *time.Location) (time.Time, error) {
	value, err := parseTime(text, location, "2006", "2006-01", time.DateOnly, "2006-01-02T15:04")
	if err != nil && !errors.Is(err, errAmbiguousTime) || value.IsZero() {
		return value, errors.New("expected a time such as 1998, 1998-05, 1998-05-31, '1998-05-31 09:00' or 1998-05-31T09:00:00Z")
	}
	return value, err
}

func (f *findFlags) findObjects(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) (err error) {
	var scope client.Name
	if len(arguments) == 1 {
		if scope, err = parseName(arguments[0]); err != nil {
			return err
		}
	}
	objects := f.searchBuckets(ctx, archive, scope)
	if f.hash != "" {
		objects = f.listByHash(ctx, archive, scope)
	}
	var matchCount int
	for object, err := range objects {
		if err == nil {
			err = cliutil.PrintItem(command, object, formatPage(object.Bucket, client.Page{Objects: []client.Object{object}}))
		}
		if matchCount++; err != nil {
			return err
		}
	}
	if matchCount == 0 {
		message := "no key matches"
		if f.Pattern != "" && !strings.ContainsAny(f.Pattern, "*?[/") {
			message += fmt.Sprintf("; for a part of a name, pass --name '*%s*'", f.Pattern)
		}
		return cliutil.WithExitCode(cliutil.ExitNotFound, errors.New(message))
	}
	return cliutil.PrintResult(command, map[string]int{"match_count": matchCount}, "")
}

// matches applies the conditions as the catalog does.
func (f *findFlags) matches(object client.Object) bool {
	isInRange := func(value, since, before time.Time) bool {
		return !value.Before(since) && (before.IsZero() || value.Before(before))
	}
	return (f.Pattern == "" || f.pattern.Matches(object.Key)) && isInRange(object.WrittenAt, f.StoredSince, f.StoredBefore) &&
		isInRange(object.GetModTime(), f.ModifiedSince, f.ModifiedBefore)
}

// searchBuckets covers the key scope and those under it, or every bucket if scope is zero.
func (f *findFlags) searchBuckets(ctx context.Context, archive *client.Client, scope client.Name) iter.Seq2[client.Object, error] {
	return func(yield func(client.Object, error) bool) {
		buckets := []client.Bucket{{Name: scope.Bucket}}
		var err error
		if scope.Bucket == "" {
			if buckets, err = archive.ListBuckets(ctx); err != nil {
				yield(client.Object{}, err)
				return
			}
		} else if !isPrefix(scope) {
			if object, err := findListedObject(ctx, archive, scope); !errors.Is(err, client.ErrNotFound) && (err != nil || f.matches(object)) && !yield(object, err) {
				return
			}
		}
		for _, bucket := range buckets {
			for object, err := range archive.SearchObjects(ctx, client.Name{Bucket: bucket.Name, Key: makePrefix(scope).Key}, f.SearchOptions) {
				// Another client may have deleted a listed bucket.
				if isDeleted := scope.Bucket == "" && errors.Is(err, client.ErrNotFound); !isDeleted && !yield(object, err) {
					return
				}
			}
		}
	}
}

// listByHash is searchBuckets through the index of each file's names.
func (f *findFlags) listByHash(ctx context.Context, archive *client.Client, scope client.Name) iter.Seq2[client.Object, error] {
	return func(yield func(client.Object, error) bool) {
		for name, err := range archive.ListFileNames(ctx, f.hash) {
			var object client.Object
			if err == nil {
				if isInScope := scope.Bucket == "" || name.Name == scope || strings.HasPrefix(name.Name.String(), makePrefix(scope).String()); !isInScope || name.Kind != client.KindObject {
					continue
				}
				// The key may have changed since it was listed.
				if object, err = findListedObject(ctx, archive, name.Name); errors.Is(err, client.ErrNotFound) || err == nil && (object.SHA256 != f.hash || !f.matches(object)) {
					continue
				}
			}
			if !yield(object, err) {
				return
			}
		}
	}
}
