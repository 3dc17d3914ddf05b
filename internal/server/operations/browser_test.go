package operations

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// browser is a tab of headless Chromium that can resolve no host name.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func (b browser) runAction(action chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if _, err := chromedp.Run(b.ctx, action); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) expectTrue(expression string) {
	b.t.Helper()
	if isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression)); err != nil || !isTrue {
		b.t.Errorf("%s is %v with error %v, expected true", expression, isTrue, err)
	}
}

// waitForText tolerates errors, because the page may reload during an evaluation.
func (b browser) waitForText(expected string) {
	b.t.Helper()
	var text string
	for ; b.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if current, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")); err == nil {
			if text = current; strings.Contains(text, expected) {
				return
			}
		}
	}
	b.t.Fatalf("expected %q in the page:\n%s", expected, text)
}

func TestDashboardInBrowser(t *testing.T) {
	f, b := newFixture(t), newBrowser(t)
	b.runAction(chromedp.Navigate(f.URL + "/?static"))
	for _, expected := range []string{
		"Round 1.4", "meters to upload (300 of at least 840)", "300 / 840", "bytes per ciphertext", "degree 4096",
		"3 of 32 uploads", "812 0.410", "refused", "connection refused", markupReason,
	} {
		b.waitForText(expected)
	}
	b.expectTrue(`document.querySelector("[aria-current]").innerText === "upload"`)
	b.expectTrue(`document.images.length === 0 && document.scripts.length === 0`)
	b.expectTrue(`performance.getEntriesByType("resource").map(entry => entry.name).join() === location.origin + "/dashboard.css"`)
	b.expectTrue(`getComputedStyle(document.querySelector("main")).display === "grid"`)
	b.expectTrue(`document.querySelectorAll("svg").length === 2 && document.querySelector("svg .slot-0 .markers").getBBox().width > 100`)
	for _, width := range []int64{1280, 375} {
		b.runAction(chromedp.EmulateViewport(width, 800))
		b.expectTrue(`document.documentElement.scrollWidth <= innerWidth`)
	}

	b.runAction(chromedp.Navigate(f.URL))
	b.waitForText("Round 1.4")
	f.status.Store(nil)
	b.waitForText("no reachable leader") // the page reloads by itself
}
