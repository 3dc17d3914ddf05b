# Functions that write changed copies of source files, and an overlay.json for `go build`, into $directory.
replacements=

# replace_text FILE SED_EXPRESSION... fails unless every expression changes internal/FILE.
replace_text() {
	file=internal/$1
	copy=$directory/$(echo "$1" | tr / _)
	shift
	cp "$file" "$copy"
	for expression; do
		if sed -E "$expression" "$copy" | cmp -s - "$copy"; then
			echo "$file does not match $expression" >&2
			exit 1
		fi
		sed -E -i "$expression" "$copy"
	done
	replacements="$replacements${replacements:+,}\"$PWD/$file\": \"$copy\""
}

# replace_constants FILE NAME=VALUE...
replace_constants() {
	constants_file=$1
	shift
	for assignment; do
		shift
		set -- "$@" "s|^(\s*(const )?${assignment%%=*} +)= .*|\1= ${assignment#*=}|"
	done
	replace_text "$constants_file" "$@"
}

write_overlay() { echo "{\"Replace\": {$replacements}}" >"$directory/overlay.json"; }
