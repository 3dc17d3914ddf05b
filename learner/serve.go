package learner

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
)

// Func is a [Learner] without state.
type Func func(ctx context.Context, input Input) (Update, error)

// ComputeUpdate calls f.
func (f Func) ComputeUpdate(ctx context.Context, input Input) (Update, error) { return f(ctx, input) }

// ServeRequest reads one round's [Input] from request, and writes the update of l to response. The program that
// `meter --learner` starts in each round calls it with its standard input and output.
func ServeRequest(ctx context.Context, l Learner, request io.Reader, response io.Writer) error {
	var input Input
	if err := json.NewDecoder(request).Decode(&input); err != nil {
		return fmt.Errorf("read the meter's request: %w", err)
	}
	update, err := l.ComputeUpdate(ctx, input)
	if err != nil {
		return err
	}
	return json.NewEncoder(response).Encode(update)
}
