package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// browser is a tab of headless Chromium. An error in the page's script, or a
// breach of its security policy, fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func findChromium(t *testing.T) string {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("chromium is not installed")
	}
	require.NoError(t, err)
	return path
}

func openBrowser(t *testing.T, chromium, url string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(chromium), chromedp.DisableGPU, chromedp.IgnoreCertErrors, chromedp.WindowSize(1200, 1600),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, endProcess := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, heard := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(heard)
		for message, err := range messages {
			// The browser also logs each refusal and each dead node, which the tests bring about.
			if err == nil && message.Source != "network" && (message.IsException() || message.Type == "error") {
				t.Errorf("the page: %s", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		endProcess()
		<-heard
	})
	b := browser{t: t, ctx: ctx}
	b.do(chromedp.Navigate(url))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

// await waits until the page's expression gives a string that contains want.
func (b browser) await(expression, want string) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	var last string
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if got, err := chromedp.Run(ctx, chromedp.Evaluate[string]("String("+expression+")")); err == nil {
			if last = got; strings.Contains(got, want) {
				return
			}
		}
	}
	require.FailNow(b.t, "the page never showed it", "%s is %q, without %q", expression, last, want)
}

// see waits until a visible element has the text.
func (b browser) see(selector, text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText)", selector), text)
}

// click waits until the element is what a pointer at its middle would hit, and clicks it. The page does both in one
// step, because each poll can move the element, and a click at a place that was measured earlier would then miss.
func (b browser) click(selector string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`(element => {
		element.scrollIntoView({ block: "center" });
		const { x, y, width, height } = element.getBoundingClientRect();
		const hit = document.elementFromPoint(x + width / 2, y + height / 2);
		if (!element.contains(hit)) return "hidden or covered";
		hit.click();
		return "clicked";
	})(document.querySelector(%q))`, selector), "clicked")
}

// submit fills in a form's fields, by their ids, and presses its button.
func (b browser) submit(form string, values map[string]string) {
	b.t.Helper()
	for id, value := range values {
		b.await(fmt.Sprintf("document.getElementById(%q).value = %q", id, value), value)
	}
	b.click(form + " .primary")
}
