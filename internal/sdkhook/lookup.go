package sdkhook

import "context"

type linearizableKey struct{}

// WithLinearizable makes sdk.Client.Services, with quorum, return every grant that was acknowledged before the call.
func WithLinearizable(ctx context.Context) context.Context {
	return context.WithValue(ctx, linearizableKey{}, true)
}

// IsLinearizable reports whether ctx derives from WithLinearizable.
func IsLinearizable(ctx context.Context) bool { return ctx.Value(linearizableKey{}) != nil }
