package client

import "context"

type overloadContextKey struct{}

// WithOverloadRetry returns a context whose operations call shouldRetry once their attempts are used up, if the last response had the
// code "overloaded". It may block. True grants one more attempt for each gateway. Unlike a second call of the operation, those attempts
// keep its idempotency key, so a change is applied at most once. A nil shouldRetry grants none.
func WithOverloadRetry(ctx context.Context, shouldRetry func() bool) context.Context {
	return context.WithValue(ctx, overloadContextKey{}, shouldRetry)
}

// getOverloadRetry returns the function of WithOverloadRetry if it applies to lastResponse, and otherwise nil.
func getOverloadRetry(ctx context.Context, lastResponse *Error) func() bool {
	if lastResponse == nil || lastResponse.Code != "overloaded" {
		return nil
	}
	shouldRetry, _ := ctx.Value(overloadContextKey{}).(func() bool)
	return shouldRetry
}
