package gateway

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// cutOffPool neither makes a hold nor cancels one.
type cutOffPool struct{ Pool }

func (cutOffPool) OweCall(context.Context, tokens.ModelCall, int64, time.Duration) (string, error) {
	return "", errNoAnswer
}

func (cutOffPool) ReportCall(ctx context.Context, _ tokens.ModelCall, _ int64, _ time.Duration) error {
	<-ctx.Done()
	return errNoAnswer
}

// Texts are read from the same share of memory.
func TestARefusedCallKeepsLittleMemoryWhileItsHoldIsCancelled(t *testing.T) {
	const calls, mostEach = 40, 8 << 10
	request := `{"model":"m","messages":[{"role":"user","content":"` + strings.Repeat("a", 20_000) + `"}]}`
	atDesk(t, func(t *testing.T, d *desk) {
		d.pool = cutOffPool{}
		for range calls {
			if told := d.call(OpenAI, request).Body.String(); !strings.Contains(told, errNoAnswer.Detail) {
				t.Fatalf("a call got %s", told)
			}
		}
		synctest.Wait()
		if used := d.memory.Used(); used > calls*mostEach {
			t.Errorf("%d refused calls keep %d bytes", calls, used)
		}
	})
}
