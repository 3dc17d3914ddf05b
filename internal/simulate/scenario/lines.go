package scenario

import (
	"slices"

	"github.com/pelletier/go-toml/v2/unstable"
)

// lineIndex maps key paths to line numbers, which the TOML decoder omits from
// decoded values.
type lineIndex struct {
	newlineOffsets []int
	lines          map[string]int
}

// indexLines returns the line of every key and table of a valid TOML document.
func indexLines(data []byte) map[string]int {
	index := lineIndex{lines: map[string]int{}}
	for offset, character := range data {
		if character == '\n' {
			index.newlineOffsets = append(index.newlineOffsets, offset)
		}
	}
	var parser unstable.Parser
	parser.Reset(data)
	tablePath, arrayLengths := "", map[string]int{}
	for parser.NextExpression() {
		switch node := parser.Expression(); node.Kind {
		case unstable.KeyValue:
			index.addValue(index.addKey(tablePath, node), node.Value())
		case unstable.Table:
			tablePath = index.addKey("", node)
		case unstable.ArrayTable:
			arrayPath := index.addKey("", node)
			tablePath = indexPath(arrayPath, arrayLengths[arrayPath])
			arrayLengths[arrayPath]++
			index.lines[tablePath] = index.lines[arrayPath]
		default: // other kinds are not top-level expressions
		}
	}
	return index.lines
}

func (i *lineIndex) findLine(node *unstable.Node) int {
	newlineCount, _ := slices.BinarySearch(i.newlineOffsets, int(node.Raw.Offset))
	return newlineCount + 1
}

// addKey records the possibly dotted key of node and returns its path.
func (i *lineIndex) addKey(path string, node *unstable.Node) string {
	for parts := node.Key(); parts.Next(); {
		path = joinPath(path, string(parts.Node().Data))
		i.lines[path] = i.findLine(parts.Node())
	}
	return path
}

func (i *lineIndex) addValue(path string, node *unstable.Node) {
	switch node.Kind {
	case unstable.InlineTable:
		i.lines[path] = i.findLine(node)
		for children := node.Children(); children.Next(); {
			i.addValue(i.addKey(path, children.Node()), children.Node().Value())
		}
	case unstable.Array:
		for children, index := node.Children(), 0; children.Next(); index++ {
			if children.Node().Kind == unstable.InlineTable {
				i.addValue(indexPath(path, index), children.Node())
			}
		}
	default: // a scalar has the line of its key
	}
}
