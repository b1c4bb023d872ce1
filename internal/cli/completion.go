package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// completionTimeout keeps the shell responsive when no gateway answers.
const completionTimeout = 2 * time.Second

// completer completes one positional argument of a client command.
type completer func(ctx context.Context, flags *connectionFlags, text string) ([]string, cobra.ShellCompDirective)

func makeCompletionFunction(flags *connectionFlags, completers []completer) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, text string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) >= len(completers) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		return completers[len(arguments)](ctx, flags, text)
	}
}

func completePath(context.Context, *connectionFlags, string) ([]string, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveDefault
}

// completeName offers buckets, or the next level of keys.
func completeName(ctx context.Context, flags *connectionFlags, text string) ([]string, cobra.ShellCompDirective) {
	directive := cobra.ShellCompDirectiveNoFileComp
	archive, err := flags.connect()
	if err != nil {
		return nil, directive
	}
	defer archive.Close()
	// After an error the lists are empty, and the command itself will report it.
	var candidates []string
	if bucket, prefix, hasKey := strings.Cut(text, "/"); hasKey {
		page, _ := archive.ListPage(ctx, bucket, client.ListOptions{Prefix: prefix, Delimiter: "/"})
		for _, prefix := range page.Prefixes {
			candidates = append(candidates, bucket+"/"+prefix)
		}
		for _, object := range page.Objects {
			candidates = append(candidates, object.String())
		}
	} else {
		buckets, _ := archive.ListBuckets(ctx)
		for _, bucket := range buckets {
			candidates = append(candidates, bucket.Name+"/")
		}
	}
	// Completion scripts split at tabs and newlines, and some let the shell expand a candidate.
	candidates = slices.DeleteFunc(candidates, func(candidate string) bool {
		return !strings.HasPrefix(candidate, text) || cliutil.EscapeText(candidate) != candidate || strings.ContainsAny(candidate, "$`<>")
	})
	if slices.ContainsFunc(candidates, func(candidate string) bool { return strings.HasSuffix(candidate, "/") }) {
		directive |= cobra.ShellCompDirectiveNoSpace
	}
	return candidates, directive
}
