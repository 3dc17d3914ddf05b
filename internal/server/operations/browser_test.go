package operations

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"blindcohort/internal/protocol/control"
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

// waitForText tolerates errors, because the page may be loading during an evaluation.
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
		"Round: step 3 of task 1", "meters to upload (300 of at least 840)", "300 / 840", "bytes per ciphertext", "degree 4096",
		"29 of 32 uploads left", "812 (0.410)", "refused", "connection refused", markupReason,
	} {
		b.waitForText(expected)
	}
	b.expectTrue(`document.getElementById("state").innerText === "not updating" && document.title.startsWith("not updating")`)
	b.expectTrue(`document.querySelector("[aria-current]").innerText === "upload"`)
	b.expectTrue(`document.images.length === 0 && document.scripts.length === 0`)
	b.expectTrue(`performance.getEntriesByType("resource").map(entry => entry.name).join() === location.origin + "/dashboard.css"`)
	b.expectTrue(`getComputedStyle(document.querySelector("main")).display === "grid"`)
	b.expectTrue(`document.querySelectorAll(".chart").length === 2 && document.querySelector(".chart .markers").getBoundingClientRect().width > 100`)

	b.runAction(chromedp.Navigate(f.URL))
	b.waitForText("Round: step 3 of task 1")
	f.status.Store(nil)
	b.waitForText("no reachable leader")
	f.status.Store(newStatus(t))
	b.waitForText(markupReason)
	b.expectTrue(`document.images.length === 0 && document.querySelector(".chart .markers").getBoundingClientRect().width > 100`)
}

// expectStaleNotice waits for the notice, which the script's interval and timeout bound at 5 s.
func (b browser) expectStaleNotice() {
	b.t.Helper()
	start := time.Now()
	b.waitForText("Not updating.")
	if elapsed := time.Since(start); elapsed > 15*time.Second {
		b.t.Errorf("the notice appeared after %v, expected at most 15s", elapsed)
	}
	b.waitForText("Replica 2 on b.invalid")
	b.expectTrue(`document.getElementById("state").innerText === "not updating" && document.title.startsWith("not updating")`)
	b.expectTrue(`!document.getElementById("state").classList.contains("running")`)
}

// expectUpdate changes the status, and waits until the page shows it as current.
func (b browser) expectUpdate(f *fixture) {
	b.t.Helper()
	status := *f.status.Load()
	status.WaitingFor += " again"
	f.status.Store(&status)
	b.waitForText(status.WaitingFor)
	b.expectTrue(`document.getElementById("stale-notice").hidden && document.getElementById("state").className === "badge running"`)
}

func TestDashboardNoticesPausedReplica(t *testing.T) {
	f, b := newFixture(t), newBrowser(t)
	b.runAction(chromedp.Navigate(f.URL))
	b.expectUpdate(f)
	f.isPaused.Store(true)
	b.expectStaleNotice()
	f.isPaused.Store(false)
	b.expectUpdate(f)
}

func TestDashboardRecoversFromRestart(t *testing.T) {
	f, b := newFixture(t), newBrowser(t)
	b.runAction(chromedp.Navigate(f.URL))
	b.expectUpdate(f)
	f.Close()
	b.expectStaleNotice()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", f.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	f.Server = &httptest.Server{Listener: listener, Config: &http.Server{Handler: f.Config.Handler, ReadHeaderTimeout: time.Minute}}
	f.Start()
	b.expectUpdate(f)
}

func TestDashboardFitsPhoneAndKeepsScrollAndFocus(t *testing.T) {
	f, b, status := newFixture(t), newBrowser(t), newStatus(t)
	for range 6 {
		status.History[0].Slots = append(status.History[0].Slots, control.SlotSummary{Released: true, Size: 12345, Loss: 0.5})
	}
	f.status.Store(status)
	b.runAction(chromedp.Navigate(f.URL))
	for _, width := range []int64{1280, 768, 390, 320} {
		b.runAction(chromedp.EmulateViewport(width, 800))
		b.expectTrue(`[...document.querySelectorAll("body *")].map(node => node.getBoundingClientRect()).every(box => box.left >= 0 && box.right <= innerWidth)`)
		b.expectTrue(`[...document.querySelectorAll("section")].every(node => node.scrollWidth <= node.clientWidth)`)
		b.expectTrue(`[...document.querySelectorAll(".chart text")].every(node => node.getBoundingClientRect().height >= 12)`)
	}
	b.expectTrue(`document.querySelector("header a").focus(), scrollTo(0, 900), scrollY === 900`)
	b.expectUpdate(f)
	b.expectTrue(`scrollY >= 900 && document.activeElement === document.querySelector("header a")`)
}

func TestNarrowDashboardNeitherOverlapsCellsNorBreaksCommands(t *testing.T) {
	f, b, status := newFixture(t), newBrowser(t), newStatus(t)
	status.History[0].IsMeasurement, status.WaitingFor = true, "`blindcohort operator resume --rounds 1`"
	f.status.Store(status)
	b.runAction(chromedp.Navigate(f.URL + "/?static"))
	for _, width := range []int64{768, 390, 320} {
		b.runAction(chromedp.EmulateViewport(width, 800))
		b.expectTrue(`[...document.querySelectorAll(".rounds th")].every(cell => cell.scrollWidth <= cell.clientWidth)`)
		b.expectTrue(`document.querySelector(".waiting code").getClientRects().length === 1`)
	}
}
