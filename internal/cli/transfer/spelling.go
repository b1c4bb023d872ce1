package transfer

// Keys are bytes, so "é" as one code point and as "e" with a combining accent, which macOS often writes, are different keys that look
// equal. A new name therefore takes the spelling of a stored key or directory that is canonically equivalent.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/text/unicode/norm"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func hasOtherSpelling(text string) bool {
	return !norm.NFC.IsNormalString(text) || !norm.NFD.IsNormalString(text)
}

// spellingSet has the spellings of keys and of their directories, by their NFC form. It omits those that have no other spelling.
type spellingSet map[string][]string

func collectSpellings(keys iter.Seq[string]) spellingSet {
	set := spellingSet{}
	for key := range keys {
		end := 0
		for element := range strings.SplitAfterSeq(key, "/") {
			if end += len(element); hasOtherSpelling(key[:end]) {
				if normal := norm.NFC.String(key[:end]); !slices.Contains(set[normal], key[:end]) {
					set[normal] = append(set[normal], key[:end])
				}
			}
		}
	}
	return set
}

// respellKey gives the longest known start of key its stored spelling. A key keeps its own if sources have two for any start of it,
// so that different keys stay different.
func respellKey(key string, sources, stored spellingSet) (result string) {
	for element := range strings.SplitAfterSeq(key, "/") {
		result += element
		normal := norm.NFC.String(result)
		if len(sources[normal]) > 1 {
			return key
		}
		if spellings := stored[normal]; len(spellings) > 0 && !slices.Contains(spellings, result) {
			result = slices.Min(spellings)
		}
	}
	if slices.Contains(stored[norm.NFC.String(key)], key) {
		return key
	}
	return result
}

// respellKeys replaces each of keys by the spelling that storedKeys have, and reports the look-alikes among keys.
func (b *Batch) respellKeys(keys []string, storedKeys iter.Seq[string]) {
	sources, stored, respelledCount := collectSpellings(slices.Values(keys)), collectSpellings(storedKeys), 0
	for _, normal := range slices.Sorted(maps.Keys(sources)) {
		if spellings := sources[normal]; len(spellings) > 1 {
			fmt.Fprintf(b.log, "warning: the names %+q look equal, but differ in Unicode normalization; each keeps its own key\n", spellings)
		}
	}
	for index, key := range keys {
		if keys[index] = respellKey(key, sources, stored); keys[index] != key {
			respelledCount++
		}
	}
	if respelledCount > 0 {
		b.reportRespelling(english.Plural(respelledCount, "name", ""))
	}
}

func (b *Batch) reportRespelling(subject string) {
	fmt.Fprintf(b.log, "using the stored Unicode normalization for %s\n", cliutil.EscapeText(subject))
}

// RespellCopies is RespellName for keys under prefix, which get the objects under source.
func (b *Batch) RespellCopies(ctx context.Context, keys []string, prefix, source client.Name) (err error) {
	if slices.ContainsFunc(keys, hasOtherSpelling) {
		b.respellKeys(keys, func(yield func(string) bool) {
			for object, listErr := range b.archive.ListObjects(ctx, prefix) {
				if listErr != nil && !errors.Is(listErr, client.ErrNotFound) {
					err = listErr
				}
				if listErr != nil || !strings.HasPrefix(object.String(), source.String()) && !yield(object.Key) {
					return
				}
			}
		})
	}
	return err
}

// RespellName is FindSpelling for a destination. It keeps a name that looks like source, so that a move can change a normalization.
func (b *Batch) RespellName(ctx context.Context, name, source client.Name) (client.Name, error) {
	if norm.NFC.String(name.String()) == norm.NFC.String(source.String()) {
		return name, nil
	}
	found, err := FindSpelling(ctx, b.archive, name)
	if found != name {
		b.reportRespelling(name.String())
	}
	return found, err
}

// FindSpelling returns name with the stored spelling of each element that exists only in its NFC or NFD form. It sends no request for an ASCII name.
func FindSpelling(ctx context.Context, archive *client.Client, name client.Name) (client.Name, error) {
	found := client.Name{Bucket: name.Bucket}
	for element := range strings.SplitAfterSeq(name.Key, "/") {
		spelling := element
		for _, candidate := range slices.Compact([]string{element, norm.NFC.String(element), norm.NFD.String(element)}) {
			if !hasOtherSpelling(element) {
				break
			}
			page, err := archive.ListPage(ctx, name.Bucket, client.ListOptions{Prefix: found.Key + candidate, Limit: 1})
			// The credential may be write-only, or limited to a prefix under this directory.
			if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrDenied) {
				return name, err
			}
			if len(page.Objects) > 0 && (strings.HasSuffix(candidate, "/") || page.Objects[0].Key == found.Key+candidate) {
				spelling = candidate
				break
			}
		}
		found.Key += spelling
	}
	return found, nil
}
