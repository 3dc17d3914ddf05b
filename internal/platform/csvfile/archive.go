package csvfile

import (
	"archive/zip"
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/encoding"

	"blindcohort/internal/platform/lazyregexp"
)

const (
	maxMemberCount = 1000
	// encryptedFlag is bit 0 of a member's general purpose flags, which every ZIP encryption method sets.
	encryptedFlag = 1
)

var (
	documentPattern = lazyregexp.Define(`(?i)^read[-_ ]?me(\PL|$)|\.pdf$`)
	// dataNamePattern also matches a rotated file, such as readings.csv.1.
	dataNamePattern = lazyregexp.Define(`(?i)\.(csv|tsv|xml|nem12|gz)[-._\d]*$`)
	// dataLinePattern matches a line that ends in a number, or has a cell with one, after a separator.
	dataLinePattern = lazyregexp.Define(`(?m)^.*[,;\t|] *"?[-+]?[\d.,]*\d"? *([,;\t|\r].*)?$`)
	// timePattern matches a time of day, a date or a Unix time.
	timePattern = lazyregexp.Define(`\d:\d\d|\d[-/.]\w+[-/.]\d\d|\d{8}`)
)

// MemberError is an error of [OpenText] that one member of a ZIP archive can cause.
type MemberError struct{ error }

func openArchive(input io.Reader, options TextOptions) (content io.Reader, names []string, err error) {
	file, isSeekable := input.(interface {
		io.ReaderAt
		io.Seeker
	})
	if !isSeekable {
		return nil, nil, errors.New("the input is a ZIP archive in a stream; extract it")
	}
	size, seekErr := file.Seek(0, io.SeekEnd)
	archive, err := zip.NewReader(file, size)
	if err = cmp.Or(seekErr, err); err != nil {
		return nil, nil, fmt.Errorf("the ZIP archive or spreadsheet is unreadable (%w); extract it or save it as CSV", err)
	}
	members, err := selectMembers(archive.File, options.SkipMember)
	var parts []io.Reader
	for index, member := range members {
		if index > 0 {
			parts = append(parts, strings.NewReader("\n"))
		}
		parts, names = append(parts, &memberReader{member: member, fallback: options.Encoding}), append(names, member.Name)
	}
	return io.MultiReader(parts...), names, err
}

// selectMembers returns an archive's data files, without the documents and metadata beside them.
func selectMembers(files []*zip.File, skipMember func(name string, isData bool) bool) ([]*zip.File, error) {
	if slices.ContainsFunc(files, func(f *zip.File) bool { return f.Name == "[Content_Types].xml" || f.Name == "mimetype" }) {
		return nil, errors.New("the file is a spreadsheet; save it as CSV")
	}
	files = slices.DeleteFunc(files, func(f *zip.File) bool {
		return f.FileInfo().IsDir() || strings.HasPrefix(path.Base(f.Name), ".") || documentPattern().MatchString(path.Base(f.Name))
	})
	if index := slices.IndexFunc(files, func(f *zip.File) bool { return strings.EqualFold(path.Ext(f.Name), ".zip") }); index >= 0 {
		return nil, MemberError{fmt.Errorf("the ZIP archive contains the archive %.80q; extract it", files[index].Name)}
	}
	if len(files) > 1 && len(files) <= maxMemberCount {
		files = slices.DeleteFunc(files, func(f *zip.File) bool {
			return !isDataMember(f) && (skipMember == nil || skipMember(f.Name, false))
		})
	}
	if len(files) > 1 && skipMember != nil {
		files = slices.DeleteFunc(files, func(f *zip.File) bool { return skipMember(f.Name, true) })
	}
	if len(files) == 0 || len(files) > maxMemberCount {
		return nil, MemberError{fmt.Errorf("the ZIP archive has %d data files, expected 1 to %d; extract the file to read", len(files), maxMemberCount)}
	}
	if index := slices.IndexFunc(files, func(f *zip.File) bool { return f.Flags&encryptedFlag != 0 }); index >= 0 {
		return nil, fmt.Errorf("ZIP member %.80q is encrypted; extract it with its password", files[index].Name)
	}
	return files, nil
}

// isDataMember goes by the extension. Another file is data if several of its first lines, and a third of them, have a
// time and a cell with a number. A text file is also data if a third of its start is digits.
func isDataMember(member *zip.File) bool {
	if dataNamePattern().MatchString(member.Name) {
		return true
	}
	head, err := io.ReadAll(io.LimitReader(&lineEndingReader{source: &memberReader{member: member, fallback: encoding.Nop}}, 4096))
	text := strings.TrimSpace(string(head))
	digitCount := len(slices.DeleteFunc(head, func(b byte) bool { return !isDigit(b) }))
	if err != nil || slices.Contains([]string{".txt", ".dat", ""}, strings.ToLower(path.Ext(member.Name))) && 3*digitCount > len(head) {
		return true
	}
	rowCount := len(slices.DeleteFunc(dataLinePattern().FindAllString(text, -1), func(line string) bool { return !timePattern().MatchString(line) }))
	return !strings.Contains(text, "\x00") && strings.IndexAny(text, "<{[") != 0 && rowCount > 1 && 3*rowCount > strings.Count(text, "\n")
}

// memberReader opens its member at the first read, so that one decompressor is in memory at a time.
type memberReader struct {
	member   *zip.File
	fallback encoding.Encoding
	content  io.Reader
}

func (r *memberReader) Read(buffer []byte) (int, error) {
	if r.content == nil {
		stream, err := r.member.Open() // It holds no descriptor, so it needs no Close.
		if err == nil {
			r.content, err = decodeStream(bufio.NewReader(stream), r.fallback)
		}
		if err != nil {
			return 0, fmt.Errorf("ZIP member %.80q: %w", r.member.Name, err)
		}
	}
	return r.content.Read(buffer)
}
