// Package documentation_test checks the links of the repository's Markdown files and the journal's index.
package documentation_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	repository = os.DirFS("../../..")

	codeBlockPattern   = regexp.MustCompile("(?m)^ *```(?s:.*?)^ *```|\n\n(    .*\n)+") // fenced or indented
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readProse returns the Markdown file at filePath without its code blocks.
func readProse(t *testing.T, files fs.FS, filePath string) string {
	t.Helper()
	content, err := fs.ReadFile(files, filePath)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlockPattern.ReplaceAllString(string(content), "\n\n")
}

// listRelativeLinks returns the link targets in the Markdown file at filePath that have no URL scheme.
func listRelativeLinks(t *testing.T, files fs.FS, filePath string) []string {
	t.Helper()
	var links []string
	for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, files, filePath), ""), -1) {
		if !strings.Contains(match[1], ":") {
			links = append(links, match[1])
		}
	}
	return links
}

// listAnchors returns the anchors that GitHub derives from the headings of the Markdown file at filePath.
func listAnchors(t *testing.T, files fs.FS, filePath string) []string {
	t.Helper()
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, files, filePath), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// findBrokenLinks returns "FILE: LINK" for each relative link in a Markdown file whose target file or heading is absent.
func findBrokenLinks(t *testing.T, files fs.FS) []string {
	t.Helper()
	var brokenLinks []string
	err := fs.WalkDir(files, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && filePath != "." && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules" || filePath == "dist"):
			return fs.SkipDir
		case path.Ext(filePath) != ".md":
			return nil
		}
		for _, link := range listRelativeLinks(t, files, filePath) {
			relativePath, anchor, _ := strings.Cut(link, "#")
			targetPath := filePath
			if relativePath != "" {
				targetPath = path.Join(path.Dir(filePath), relativePath)
			}
			if _, err := fs.Stat(files, targetPath); err != nil || anchor != "" && !slices.Contains(listAnchors(t, files, targetPath), anchor) {
				brokenLinks = append(brokenLinks, filePath+": "+link)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return brokenLinks
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, repository) {
		t.Errorf("%s names no file or heading", link)
	}
}

func TestAbsentFilesAndHeadingsAreFound(t *testing.T) {
	files := fstest.MapFS{
		"a.md":   {Data: []byte("# The `plan`, again\n[1](d/b.md) [2](d) [3](c.md) [4](https://a.example) `[5](e.md)`\n```\n# Comment\n```\n")},
		"d/b.md": {Data: []byte("[1](../a.md#the-plan-again) [2](../a.md#comment)")},
	}
	expected := []string{"a.md: c.md", "d/b.md: ../a.md#comment"}
	if actual := findBrokenLinks(t, files); !slices.Equal(actual, expected) {
		t.Errorf("the broken links are %q, expected %q", actual, expected)
	}
}

func TestJournalIndexIsComplete(t *testing.T) {
	entryPaths, err := fs.Glob(repository, "journal/*.md")
	if err != nil {
		t.Fatal(err)
	}
	links := listRelativeLinks(t, repository, "journal/README.md")
	for _, entryPath := range entryPaths {
		if name := path.Base(entryPath); name != "README.md" && !slices.Contains(links, name) {
			t.Errorf("journal/README.md has no link to %s; add a row, or move a bug note to journal/bugs", name)
		}
	}
}
