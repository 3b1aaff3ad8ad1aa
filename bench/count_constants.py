#!/usr/bin/env python3
"""Counts the constants of the video path and the attendee's page in each given commit.

A constant is a `constexpr` variable, a field of a `Tuning` or `ServerLimits` struct, or an
upper-case TypeScript `const`. Unnamed literals are counted too, so that inlining gains nothing.
"""

import argparse
import re
import subprocess
from collections import Counter
from collections.abc import Iterator

from runs import REPOSITORY_ROOT

# src/cell and src/player hold code that was once in the gateway and the page.
MODULES = {
    "forwarder": ["src/forwarder"],
    "gateway": ["src/gateway", "src/cell"],
    "consumer": ["src/consumer"],
    "link": ["src/link"],
    "routing": ["src/routing"],
    "page": ["web/src", "src/player"],
}
OTHER_PAGES = ("web/src/operator/", "web/src/poster/")
KINDS = ["tunables", "identifiers", "text"]

COMMENT_OR_STRING = re.compile(r'//.*|/\*[\s\S]*?\*/|R"\([\s\S]*?\)"|"(?:\\.|[^"\\\n])*"')
CONSTANT = re.compile(
    r"(?:constexpr [^=;(){}]*?\b(k(?!\w*Tuning\b)[A-Z]\w*)|const ([A-Z][A-Z_]+)\b)([^;]*);"
)
STRUCT = re.compile(r"struct (?:\w*Tuning|ServerLimits) \{([\s\S]*?)\n\};")
FIELD = re.compile(r"(\w+)( =[^;]*|\{[^;]*);")
NUMBER = re.compile(r"(?<![\w.])\d[\w.']*")
# Values that a wire format, a standard or a file format fixes.
IDENTIFIER_NAME = re.compile(
    r"(Flag|Mask|Port|Prefix|Version|BitCount|(?<!Backoff)Unit|Overhead|HeaderSize|HEADER_SIZE)$"
    r"|_SEGMENT$|Magnitude|^kUnknownAge$|^kDefaultSegment$|^kUnitsPer|^SAMPLE|^kSymbolCount$"
)


def run_git(*arguments: str) -> str:
    return subprocess.check_output(["git", "-C", REPOSITORY_ROOT, *arguments], text=True)


def read_sources(commit: str, directories: list[str]) -> Iterator[tuple[str, str]]:
    """Yields each source file's path and text, with no comments and with empty strings."""
    for path in run_git("ls-tree", "-r", "--name-only", commit, "--", *directories).split():
        if path.endswith((".cpp", ".hpp", ".ts", ".tsx")) and not path.startswith(OTHER_PAGES):
            text = run_git("show", f"{commit}:{path}")
            yield path, COMMENT_OR_STRING.sub(lambda match: '""' * (match[0][0] != "/"), text)


def classify_constant(name: str, value: str) -> str:
    if '""' in value or re.search(r"\b(true|false)\b", value):
        return "text"
    return "identifiers" if IDENTIFIER_NAME.search(name) else "tunables"


def list_constants(source: str) -> list[tuple[str, str]]:
    """Returns the name and kind of each constant."""
    found = [(cpp_name or name, value) for cpp_name, name, value in CONSTANT.findall(source)]
    found += [field for body in STRUCT.findall(source) for field in FIELD.findall(body)]
    return [(name, classify_constant(name, value)) for name, value in found]


def count_unnamed_literals(source: str) -> int:
    numbers = NUMBER.findall(STRUCT.sub("", CONSTANT.sub("", source)))
    return sum(not re.fullmatch(r"0[a-z]*|[012](U|\.0)?", number) for number in numbers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commits", nargs="+")
    parser.add_argument("--list", action="store_true", help="also print each constant")
    options = parser.parse_args()
    for commit in options.commits:
        counts: Counter[str] = Counter()
        for module, directories in MODULES.items():
            for path, source in read_sources(commit, directories):
                counts["unnamed literals"] += count_unnamed_literals(source)
                for name, kind in list_constants(source):
                    counts.update([module, kind, "all"])
                    if options.list:
                        print(path, name, kind)
        columns = ["all", *KINDS, *MODULES, "unnamed literals"]
        print(f"{commit}:", ", ".join(f"{column} {counts[column]}" for column in columns))


if __name__ == "__main__":
    main()
